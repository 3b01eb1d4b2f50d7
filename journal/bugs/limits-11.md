# limits-11: 65,000 locks on one file keep a standby out of sync

State: fixed

## Found by

The limits tester.

## Symptom

Each catch-up ended with "it has not flushed the log within 3s". A restart of the primary took 13.6 s.

## Cause

Restoring or replaying a lock scanned all locks of its file. A standby restores them while the primary already waits for it.

## Fix

A snapshot's locks are appended in their order. A change finds its position among its owner's locks by binary search. The check for conflicts of a live request is still linear.

## Test

`TestLocksOfOneFileAreRestoredAndReplayedWithoutScans` in `internal/storage/volume`.
