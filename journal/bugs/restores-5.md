# restores-5: concurrent large writes to preallocated files give ENOSPC on a full disk

State: fixed

## Found by

The tester of restores.

## Symptom

On a full XFS disk, 5 or 6 of 8 concurrent writes of 4 MiB into preallocated files gave `ENOSPC`.

## Cause

An undo record is a hard link with a long name. The third one needs a block for the stage directory.

## Fix

That link borrows from the orphans' reserve, as a hidden link does.

## Test

`TestLargeWriteToAPreallocatedFileNeedsNoDirectoryBlock` in test/diskfault, and `large_writes_to_preallocated_files_give_enospc.py`.
