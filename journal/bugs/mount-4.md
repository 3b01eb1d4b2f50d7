# mount-4: ftruncate of a mapped file deadlocks with another mount

State: fixed

## Found by

The mount tester.

## Symptom

`ftruncate` by the page owner and a write on another mount blocked each other for 20 s.

## Cause

The kernel suspends writeback during a truncation. The other call held the pages lock and waited for that writeback, and the truncation waited for the lock.

## Fix

The owner truncates without the lock (`lockPagesUnlessOwner`). This came with the `coherence` package. Both variants of the script pass, with no call above 90 ms.

## Test

`TestOwnerTruncatesWhileItsPagesAreRecalled`.
