# limits-1: `O_TMPFILE` beside large writes deadlocks the volume

State: fixed

## Found by

The limits tester.

## Symptom

With over 64 MiB of logged writes in flight and a loop of `O_TMPFILE`, all mutations stopped for good.

## Cause

A lock-order inversion. The reaper freed an inode and waited for room in the log with its lock held. A creation that pinned the log got the same inode number, and waited for that lock.

## Fix

The creation takes no inode lock. It pins the new file in the reaper until the creator has its hold, which never blocks. So the lock order has no exception left. Reserving earlier in the reaper would have left the same cycle through any other holder of a stale inode number's lock.

## Test

`TestTemporaryFileNeedsNoInodeLock` in internal/storage/volume, and `TestPinnedFileIsFreedOnlyAfterUnpin` in internal/storage/orphan.
