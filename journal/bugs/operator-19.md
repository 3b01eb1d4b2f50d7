# operator-19: Epochs restart when a standby is added again

State: fixed

## Found by

The operator tester.

## Symptom

After `remove-replica` and `add-replica`, the next switch stalled a mount for 12 s, which cost its acknowledged appends.

## Cause

`remove-replica` deleted the record, so the next began at epoch 1. A mount that had missed the map in between ignored every primary below the epoch that it had seen, until its dial timed out.

## Fix

The record keeps its last epoch. A server also continues from the last epoch that it has served, in case etcd has lost the record. The fix is on the server, so it covers released mounts.

## Test

`TestEpochsGrowAcrossATimeWithoutAStandby` in `internal/mirror/failover`.
