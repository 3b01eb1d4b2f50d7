# disks-6: a truncation or punch that fails halfway splits the replicas

State: fixed

## Found by

The tester of the server's storage. The release has it too.

## Symptom

After one read error, `ftruncate` gave `EIO` with the file cut. The standby stayed in sync, and a switch brought the old size back and lost a later append.

## Cause

The standby repeats only successes, and the outcome does not say which bytes are gone.

## Fix

After a failure that may have discarded data, the primary drops its standby before it unlocks the file, and the catch-up copies that. The cost is one copy of the volume until then, which a user can cause with a punch of a reflinked file on a full XFS disk.

Shipping the range would need a new record and has no bound on its size. Stopping the primary would let the standby complete the call, but lets a user's call cause a failover.

## Test

`TestTruncationThatFailsHalfwayLeavesReplicasIdentical` in `internal/mirror/replica`, and `failed_truncation_splits_replicas.py`.
