# 13-4: A partition loses acknowledged writes

State: fixed

## Found by

The review of the first release.

## Symptom

With the primary and an appending client cut off for 12 s, 1.6 s of acknowledged writes were lost.

## Cause

The new primary waited 8 s for the replay, and the old one kept deferring writes while it could not flush.

## Fix

It was fixed in d873b26; see ../replay-timeout.md. The wait is 23 s, which exceeds the outage that other calls survive, and it ends only if a call needs the file. A write waits once earlier ones have been unflushed for 100 ms.

## Test

test/mirror/partition_test.go, and `TestDeferredWritesOutlastTheTimeoutIfNoCallWaits` and `TestDeferredWritesWaitForAnOverdueFlush` in test/crash.
