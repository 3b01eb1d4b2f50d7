# Device flushes, and a disk that loses unflushed writes

## The problem

After `syncfs`, the server logs that the tree is durable, and recovery no longer repairs that data. `xfs_fs_sync_fs` only forces
the XFS log. An overwrite's writeback changes no metadata, so the log can be clean, and then nothing flushes the device. The
record could reach the medium before the data. It was found in a loop device's flush counter. No test could see it: the shutdown
ioctl keeps every write that has reached the device.

## The fix

| Option | Verdict |
|---|---|
| `fsync` of the export directory | On XFS that too only forces the log |
| `fsync` of the block device | Needs the device node, which a container may lack |
| `fdatasync` of a regular file after `syncfs` | Chosen. `xfs_file_fsync` flushes the data device if the log force did not |

`Tree.Sync` takes that file as a parameter, so the background sync, checkpoints, both recoveries and the rollback marker all get
the flush. Every other durable write ends in `fsync`, `fdatasync` or `O_DSYNC` on the file itself, or is metadata, whose journal
commit flushes. No regular file is certain to be on an XFS realtime device, so such a file system is refused.

## The test device

The test machine's kernel was not assumed to have `dm-log-writes`. A loop device turns flushes and FUA writes into `fsync` of its
backing file, so a FUSE file in between sees them all. It writes through to the image and keeps each block's earlier contents
until the next flush. At a power loss, 10%, 50% or all of those blocks go back to a random earlier content.

- The cache loses power before the shutdown ioctl, because ext4 writes its journal's superblock with FUA when it aborts.
- It runs in a process of its own. A test that is killed inside I/O to its own FUSE mount could never exit.
- Blocks of 4 KiB are atomic, as on current disks. The log's own tests tear at 512 bytes.
- `nelfs cluster up` does not use it by default, since benchmarks run there.

The existing crash suite passed on it unchanged, even without the fix: no trial had a clean XFS log at the right moment. Two disk
fault tests needed changes. One relied on an unflushed log write surviving, and one needs discard.

## A wrong guess

The directed test passed without the fix, 5 runs of 17 trials, and the device was suspected. The flush counter showed that
`syncfs` on the Linux 7.3 test machine does flush the device, and the original reproduction passes there with the first release too.

On Debian's 6.12 in an emulator, the test without the fix failed in 3 runs of 3, at trials 1, 3 and 5, and with the fix it passed.
