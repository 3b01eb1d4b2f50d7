# outages-12: a catch-up changes the project of a special file

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

On XFS, a FIFO of project 0 has names in the directories of projects 7 and 8. Its copy gets one of those projects, so the standby gives `EXDEV` for a `link` that the primary allows.

## Cause

A symlink or a special file gets its project only at its creation, and the copy created it in the first directory that has one of its names. The listing did not carry its project, since `FS_IOC_FSGETXATTR` cannot reach such an inode.

## Fix

The source reads the project with `XFS_IOC_BULKSTAT`, and the copy lends it to the directory for the creation. `file_getattr` and `file_setattr` would be simpler, but need Linux 6.17.

[mirror-15](mirror-15.md) covers ext4.

## Test

`TestCatchUpCopiesTheProjectsOfSpecialFiles` in `internal/mirror/replica` fails without the fix.
