# storage-2: Recovery frees preallocated space

State: fixed

## Found by

The storage tester, and the limits tester as limits-7.

## Symptom

Blocks from `fallocate(KEEP_SIZE)` were gone after a recovery that repaired the file, and later appends got ENOSPC.

## Cause

The repair always called `ftruncate`, which frees all blocks beyond the size, even if that does not change.

## Fix

A file with preallocated blocks is truncated only if it is too long, and then gets its extents allocated again. A second power loss between those two system calls can still lose the preallocation; no data is affected.

## Test

`TestRecoveryKeepsPreallocation` in test/diskfault.
