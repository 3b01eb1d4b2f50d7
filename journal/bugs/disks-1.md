# disks-1: a read error on an inode during recovery drops fsynced writes

State: fixed

## Found by

The tester of the server's storage. The release has it too.

## Symptom

After a power loss the disk failed to read one inode while the server started. The volume recovered without a warning, and the file kept its old bytes for good.

## Cause

`open_by_handle_at` reports every error but `ENOMEM` as `ESTALE` (`exportfs_decode_fh`). Redo, the undo of large writes and the catch-up all take that for a removed file.

## Fix

`openByHandle` repeats a call that gave `ESTALE`, and accepts that only from an attempt that read nothing from the disk, by the thread's `ru_inblock`. The kernel caches the blocks that show an inode to be free, and never one whose read failed. Four attempts that all read give `EIO`. A removed file now costs a second attempt and three cheap system calls.

Options that lost:

- Accepting `ESTALE` only for removals that the log has. Logs of the first release lack some, and it does nothing for live calls.
- ext4's `errors_count` and `FAN_FS_ERROR` are updated by a work queue, after the call has returned. `XFS_IOC_BULKSTAT` covers XFS alone.

A kernel without `CONFIG_TASK_IO_ACCOUNTING` counts no reads, and gets only the second attempt. A corrupt ext4 inode is [checksum-1](checksum-1.md).

## Test

`TestUnreadableInodeDoesNotCountAsRemoved` in `test/crash`, and `read_error_in_recovery_drops_writes.py`.
