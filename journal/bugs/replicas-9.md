# replicas-9: a catch-up misses what e2fsck has removed

State: fixed

## Found by

The tester of the replicas.

## Symptom

After `e2fsck` had removed a damaged file from a stopped standby, the volume was `ok`. After a failover, that file gave `ENOENT`. The catch-up of 06d6d31 copies it again.

## Cause

The survey finds only the inodes that have a ctime in the gap. `e2fsck` removes an inode and its name without setting the ctime of the directory.

## Fix

The journal stores a mark of the file system, and is discarded if a check has changed that. On ext4 it is `s_lastcheck`. `xfs_repair` records no time, but leaves every allocation group's inode header without a log sequence number, so the mark counts those. A count of the inodes in use would have made volumes that share a disk scan for each other.

`debugfs` and `xfs_db` by themselves leave no mark. The manual says to run `volume rescan` after those.

## Test

`TestCatchUpScansAfterARepairOfTheFileSystem` in `internal/mirror/replica`, on both file systems, and `catch_up_misses_fsck_repair.py`.
