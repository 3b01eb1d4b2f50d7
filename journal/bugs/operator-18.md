# operator-18: A planned stop or switch drops deferred writes

State: fixed

## Found by

The operator tester.

## Symptom

SIGTERM for a mirrored primary lost up to 10 ms of acknowledged appends if their client was then away.

## Cause

A primary with a standby stopped its volume as if it had failed.

## Fix

Before a planned stop or switch, the volume ends deferral and flushes its log to both disks. That costs one flush. If the flush takes over 5 s, as without a standby and etcd, the stop goes on and logs that the writes depend on their replay.

## Test

`TestPlannedHandoverFlushesDeferredWrites` in internal/mirror/failover, and `TestWritesAreDurableAfterTheEndOfDeferral` in test/crash.
