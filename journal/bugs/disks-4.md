# disks-4: A failed large write to a reflinked file stops the volume

State: fixed

## Found by

The disk tester.

## Symptom

On a full XFS disk, or above a quota, a 2 MiB write to a file with shared extents stopped the volume with `undo a write to inode N`. The next start failed in the same way. The first release does not have this bug.

## Cause

The undo was assumed to need no space. But a truncation or punch that zeroes part of a shared block must copy that block, even if the write never reached it.

## Fix

A lack of space in either call is no error if the file already has the right size, or the range reads as zeros. Any other undo that finds no space is repeated without quotas, and then with blocks of the orphan directory's reserve, while no other call allocates.

## Test

`TestLargeWriteToAReflinkedFileOnAFullDiskIsUndone` in test/diskfault, and `large_write_to_reflinked_file_stops_volume.py`. `TestLargeWriteToAReflinkedFileBeyondTheQuotaIsUndone` needs a kernel with quotas; on Linux 6.12 it failed before the fix and passed with it.
