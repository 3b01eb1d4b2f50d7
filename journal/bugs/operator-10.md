# operator-10: remove-replica can remove the only current replica

State: fixed

## Found by

The operator tester.

## Symptom

If the roles changed between its check and its change to the map, the command removed the replica that was serving.

## Cause

The roles are in etcd and the replicas in the map, and nothing tied the two changes together.

## Fix

The primary first records in etcd that the other server is retired, by a compare-and-swap in its own epoch. A retired server never claims the volume. If the command is interrupted there, `status` shows the volume as degraded, and says to repeat it. Both servers must run this version.

Dropping the standby in memory lost: a restart of the primary forgets it.

## Test

`TestRetiredStandbyDoesNotTakeOver` in internal/mirror/failover.
