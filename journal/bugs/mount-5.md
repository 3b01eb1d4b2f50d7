# mount-5: a POSIX lock outlives its process

State: fixed

## Found by

The mount tester.

## Symptom

One thread's `F_UNLCK` overlapped another's `F_SETLK`. After the close and the exit, 20 of 3,203 files stayed locked.

## Cause

The mount recorded each result when its handler ran, which could reverse the server's order. The close then found nothing to unlock.

## Fix

The mount sends one change at a time for each file and lock owner, the unlock at a close included, and records it before the next. Threads of one process no longer overlap their lock calls on one file; a wait for a conflicting lock is outside that.

## Test

`TestLockThatOverlapsAnUnlockEndsAtClose` failed without the fix.
