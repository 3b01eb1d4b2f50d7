# limits-10: A repeated posix_fallocate keeps a catch-up from ending

State: fixed

## Found by

The limits tester.

## Symptom

The standby compared 28 GB of a 1.4 GB volume, and mutations stayed at 100 a second.

## Cause

Any `fallocate` marked its whole range as changed data. Each round queued another pass over it behind the unfinished ones.

## Fix

A preallocation marks only its range's allocation, and the data beyond the old end. Changes wait in one merged set until the earlier ones are done.

## Test

`TestPreallocationDuringACatchUpIsCopiedWithoutTheData` in `internal/mirror/replica`. `TestMergedChangesReadEachBlockOnce` in `internal/mirror/treecopy`.
