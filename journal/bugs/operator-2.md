# operator-2: Restoring a snapshot cuts off appends

State: fixed

## Found by

The operator tester.

## Symptom

`volume accept-rollback` truncated files in a restored snapshot, by up to 723 appends that had returned before the freeze ended.

## Cause

The freeze stops the log, so the tree has deferred writes that the log lacks. Recovery cuts those off for their clients to replay, and the same command ends those clients' sessions.

## Fix

In `accept-rollback`, a marked file keeps its size if that is beyond the log's; its logged bytes are still repaired. A create or truncation whose outcome the log lacks is not repeated if the file shows that it has run. This needs nothing new on the disk, so it covers snapshots that the first release took.

On a disk that was not frozen, the kept end of a file can be a part of one write. A file that proves the freeze lost: it costs a system call for each write, and old snapshots lack it.

## Test

`TestRestoredSnapshotKeepsDeferredWrites` in test/crash.
