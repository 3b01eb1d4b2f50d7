# checksum-1: a corrupt ext4 inode counts as removed

State: open

## Found by

The developer who fixed [disks-1](disks-1.md).

## Symptom

A directory whose inode has a wrong checksum lists as empty through a subdirectory mount. The server's own file system gives `EBADMSG`. By reading, recovery skips such a file's logged writes.

## Cause

`open_by_handle_at` gives `ESTALE`, and ext4 caches the block, so the test of disks-1 takes the inode for a free one. XFS reads a block that fails its verifier again, which that test notices.

## Attempts

None succeeded on paper. ext4 has no call that tells whether an inode number is allocated. `last_error_ino` in sysfs is written by a work queue after the call has returned, and holds only one inode.

## Test

`corrupt_inode_counts_as_removed.py`, as an expected failure.
