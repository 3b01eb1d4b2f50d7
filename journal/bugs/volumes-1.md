# volumes-1: An interrupted large write loses its file's preallocated space

State: fixed

## Found by

The volume tester.

## Symptom

On a disk that other writers kept full, a write of 256 MiB into preallocated space gave ENOSPC after its mount had paused for 6 s. The first release does not have this bug.

## Cause

The undo punched all of the range that had read as zeros, and allocated it again afterwards. Other calls took the blocks in between, and errors were ignored.

## Fix

The undo first restores the saved data. Then it punches, truncates and allocates while no other call may allocate, and borrows the orphan directory's reserve if the extent tree needs more blocks than before. It leaves out a punch that would change nothing. The cost is that allocating calls wait for that step.

Wrong guess: that the exclusion was enough. On ext4 a new index block then counted in place of the last data block, and the write still failed. The ranges are now chosen once, before the first allocation.

## Test

`TestUndoKeepsPreallocationOnAContendedDisk` in test/diskfault, and `interrupted_write_frees_preallocation.py`, which also covers the index block.
