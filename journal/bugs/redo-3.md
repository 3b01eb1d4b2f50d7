# redo-3: On ext4 a failed fallocate keeps all free space

State: open

## Found by

The recovery tester.

## Symptom

A user asked for 4 MiB more than was available, in a file with some preallocation. The call gave ENOSPC, and the empty file kept 751 MiB. This is a regression from the fix of limits-14.

## Cause

A failed fallocate on ext4 keeps what it got, so the server first compares the size with the free space. That figure included the reserved blocks.

## Attempts

The live call of a user other than root is now compared with the available space, which ends the reported case. Root and redo keep the larger limit, since they may use reserved blocks. Cost: a user whom `resuid` or `resgid` names cannot extend a preallocated or append-only file into the reserve.

By the code, the blocks are still kept if a quota refuses the call, or if it misses by very little: for root, by less than the 16 MiB that ext4 keeps for itself. Truncating the file to its size frees them. The server cannot punch them out, since ext4 ignores a hole beyond the end.

## Test

`TestAllocationBeyondTheAvailableSpaceTakesNone` in test/diskfault shows the part that is fixed.
