# restores-1: A late client stops a volume that was forced without a record

State: fixed

## Found by

The tester of restores.

## Symptom

After `coordinator recover` and `force-primary --accept-data-loss`, a client that had seen a lost call stopped the volume on both replicas, however much later it connected.

## Cause

Without a record the replica may be current, so the force keeps its history and sessions. The witnesses of the lost calls stayed verifiable, and counted as a rollback. Since [13-6b](13-6b.md), `coordinator recover` deletes the records, which made that the usual case.

## Fix

All epochs since the latest force share 32 bits of their nonces. A witness that the history lacks, with other bits that are not [those of a later force](replicas-4.md), is from before the force: that client's session ends, and the volume goes on. A standby with such a witness is refused, and keeps its files. A rollback after the force is still detected.

Starting a new history at every force lost: it would end the sessions of a current replica, and its clients' unsynced writes with them. Comparing epoch numbers lost, since both branches use the same numbers.

## Test

The tests in internal/mirror/replica/forced_test.go, and `forced_volume_stops_for_late_client.py`.
