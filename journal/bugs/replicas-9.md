# replicas-9: a catch-up misses what e2fsck has removed

State: open

## Found by

The tester of the replicas.

## Symptom

After `e2fsck` had removed a damaged file from a stopped standby, the volume was `ok`. After a failover, that file gave `ENOENT`. The catch-up of 06d6d31 copies it again.

## Cause

The survey finds only the inodes that have a ctime in the gap. `e2fsck` removes an inode and its name without setting the ctime of the directory.

## Test

`catch_up_misses_fsck_repair.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | `e2fsck` removes files from a replica's disk | The catch-up does not copy them again, so they are missing after a failover | Run `nelfs volume rescan` after each repair of a file system |
