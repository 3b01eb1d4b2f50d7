# checksum-1: a corrupt ext4 inode counts as removed

State: open

The reported case is fixed. The known issue below remains.

## Found by

The developer who fixed [disks-1](disks-1.md).

## Symptom

A directory whose inode has a wrong checksum lists as empty through a subdirectory mount. The server's own file system gives `EBADMSG`. Recovery skips such a file's logged writes.

## Cause

`open_by_handle_at` gives `ESTALE`, and ext4 caches the block, so the test of disks-1 takes the inode for a free one. XFS reads a block that fails its verifier again, which that test notices.

## Fix

After an `ESTALE` on ext4 the server reads the inode's bit in its group's bitmap, from the block device, whose page cache ext4 itself uses. It gives `EIO` if for a second that bit stays set and no generation of the inode can be opened, and the superblock counts an error. The wait and the count keep an inode that is being created from looking corrupt.

A removed file costs three more reads of cached blocks, and each ext4 volume one descriptor. Damage for which ext4 records no error, such as a zeroed inode without `metadata_csum`, still gives `ESTALE`.

`last_error_ino` in sysfs lost: a work queue writes it after the call has returned, so every removed file would have to wait.

## Test

`TestCorruptInodeDoesNotCountAsRemoved` and `TestRecoveryKeepsTheLoggedWritesOfACorruptInode` in test/diskfault, on Linux 6.12 and 7.3, and `corrupt_inode_counts_as_removed.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | wrong answer | An ext4 inode is damaged, and ext4 records no error, as without `metadata_csum` | An open file or working directory counts as removed, so it lists as empty | Keep `metadata_csum` |
