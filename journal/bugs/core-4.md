# core-4: a write above 1 MiB deadlocks with readers of its file

State: fixed

## Found by

The core tester.

## Symptom

While 128 threads of a mount called `stat` on a file, an 8 MiB write to it took 10 to 16 s, and `stat` of another file 5 s.

## Cause

The write holds the inode lock while it waits for its parts. Each part needed a read token, and the calls that waited for the lock had them all.

## Fix

The parts of a large write, and the parts and end of a locked read, take tokens from a pool of their own. A read that waits for such a lock is also detached after 100 ms, which frees its token for calls on other files. Detaching alone misses the calls that were queued before the write got the lock.

A mutation that waits for the lock still keeps its slot.

## Test

`TestLockHolderNeedsNoReadToken` in `internal/mount/client`, and `TestCallsBehindLargeWriteDelayNoOtherCall` in `internal/server`.
