# witness-1: a current replica is marked as rolled back after a forced promotion

State: fixed

## Found by

The tester who recorded histories, by reading. It was never released.

## Symptom

Server B was forced without an etcd record, so it kept the history but lacked A's last calls. A caught up and became the primary again. If A then lost power before its new witness was on the disk, its current replica could never serve.

## Cause

A's stored witness still named the discarded calls, and was only replaced by an unsynced write after the promotion.

## Fix

The start of a catch-up durably removes the stored witnesses that the primary's history contradicts. The replica is incomplete by then, so a crash on either side of that is safe.

A sync of the new witness before each promotion lost: a slow system disk would delay every failover.

## Test

`TestWitnessOfCallsThatAForceDiscardedRefusesNoReplica` in internal/mirror/replica. It puts back the file's earlier content in place of a power loss.
