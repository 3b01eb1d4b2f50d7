# storage-12: Writes during a slow unlink or truncation take blocks that redo lacks

State: fixed

## Found by

The storage tester. A review of the journal had predicted the unlink form, as journal-6.

## Symptom

On a full disk, a power loss during the removal or truncation of a large file, beside fsynced writes, left a volume that never started.

## Cause

ext4 returns the blocks before it commits. The reaper logged a removal only afterwards, and redo completes an unfinished truncation only after it has restored data.

## Fix

The reaper holds a descriptor, removes the link, logs that, and only then closes the descriptor, which frees the blocks. Logging first would have pinned the log for the whole removal. The blocks that a running truncation, `fallocate` or `rmdir` may free count as used, so a write that needs them is synced.

## Test

`TestOrphanStaysAllocatedUntilItsRemovalIsLogged` in internal/storage/volume, and `TestRedoFitsDuringATruncation` in test/diskfault.
