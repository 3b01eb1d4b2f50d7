# disks-10: A large write that reaches an XFS quota stops the volume

State: fixed

## Found by

The disk tester.

## Symptom

A user filled a sparse file with writes of 4 MiB up to the hard limit. The volume stopped with `undo a write to inode N: disk quota exceeded`, and did not start again. The first release does not have this bug.

## Cause

The undo punches the former holes. XFS reserves quota for each punch, also for root, and the failed write had used the last of it.

## Fix

That of [disks-4](disks-4.md): an undo that finds no space is repeated without quotas.

## Test

`TestLargeWriteToASparseFileBeyondTheQuotaIsUndone` in test/diskfault needs a kernel with quotas; on Linux 6.12 it failed before the fix and passed with it. The script is `large_write_to_sparse_file_stops_volume.py`.
