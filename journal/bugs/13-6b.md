# 13-6b: coordinator recover promotes a stale replica

State: fixed

## Found by

The review of the first release.

## Symptom

After a recovery from a lagging member, a stale standby served.

## Cause

That member's old record still named the standby as in sync.

## Fix

It was fixed in d873b26; see ../coordinator-recovery.md. The recovery deletes all records, and restores only those of primaries that hold a lease.

## Test

`TestRecoveryFromALaggingCoordinatorPromotesNoStaleReplica` and `TestCoordinatorRecoveryRestoresAHealthyPair` in test/mirror.
