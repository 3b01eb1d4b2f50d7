# redo-3: On ext4 a failed fallocate keeps all free space

State: fixed

## Found by

The recovery tester.

## Symptom

A user asked for 4 MiB more than was available, in a file with some preallocation. The call gave ENOSPC, and the empty file kept 751 MiB. This was a regression from the fix of limits-14.

## Cause

A failed fallocate on ext4 keeps what it got. The server compared the size with the free space first, but that cannot foresee a quota, or the blocks that ext4 keeps for itself.

## Fix

The server lists the file's extents before the call. After a failure it punches the former holes, truncates the file to its size, and allocates the earlier blocks beyond the end again, while no other call may allocate. A punch alone cannot do it, since ext4 ignores a hole beyond the end. This also covers `FALLOC_FL_KEEP_SIZE` on a file without preallocation, and holes inside the file.

ext4 keeps the index block of an extent tree that has grown. A user whom `resuid` or `resgid` names cannot extend a preallocated or append-only file into the reserved blocks.

## Test

`TestAllocationThatBarelyFailsTakesNoBlocks`, `TestAllocationBeyondTheAvailableSpaceTakesNone` and `TestAllocationBeyondTheQuotaTakesNoBlocks` in test/diskfault. The last needs a kernel with quotas; on Linux 6.12 it failed before the fix and passed with it.
