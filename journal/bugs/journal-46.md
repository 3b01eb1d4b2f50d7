# journal-46: Append-only inodes keep a failed `fallocate`, and lose their mtime in a redo

State: fixed

## Found by

A review of the journal and of code comments.

## Symptom

A failed `fallocate` left an append-only file on ext4 longer. A redo gave an append-only directory another mtime.

## Cause

Such an inode refuses `ftruncate` and explicit times, and both errors were ignored.

## Fix

`fallocate` allocates first and extends afterwards. The directory keeps the kernel's mtime, which is logged, at the cost of a second flush; redo sets it while the flag is cleared ([storage-1](storage-1.md)).

## Test

`TestAppendOnlyFileGrowsWholeOrNotAtAll` in test/diskfault, and `TestAppendOnlyDirectoryKeepsItsTimeAndFlag` in test/crash.
