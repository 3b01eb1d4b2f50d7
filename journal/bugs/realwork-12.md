# realwork-12: `statfs` misses an unlink that has returned

State: fixed

## Found by

The tester of real workloads.

## Symptom

A cache cleaner deleted 4 to 6 files where 2 were enough.

## Cause

An unlinked file is freed once the mount has released it, and `statfs` did not wait for that.

## Fix

`statfs` waits until the files that were unlinked or released in the last 300 ms are freed. Cost: it takes up to 300 ms after the unlink of a file that stays open. It does not wait for a close of an older orphan that the server has yet to hear of, since every `df` would then take that long.

## Test

`TestUsageShowsARemovedFile` in test/diskfault, and `TestWaitForRecentOrphansEndsOnceTheyAreFreed` in internal/storage/orphan.
