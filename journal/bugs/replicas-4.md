# replicas-4: A second force hides a rollback

State: fixed

## Found by

The tester of the mirror's fixes.

## Symptom

A volume was forced twice without a record. A server that was restored, with its witnesses, to between the forces served old data to a client that had seen more.

## Cause

The fix of [restores-1](restores-1.md) took every witness of another branch for one from before the disk's latest force.

## Fix

The shared bits of the nonces now count the forces. A witness with a higher count reveals a rollback.

The cost: if the lost replica was itself forced more often since the two diverged, its clients stop the volume until it is forced again.

## Test

`TestRollbackAfterAForceStopsTheVolume` in internal/mirror/replica, and `second_force_hides_rollback.py`.
