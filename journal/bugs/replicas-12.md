# replicas-12: a repair starts a second copy beside one that was interrupted

State: fixed

## Found by

The tester of the replicas.

## Symptom

After a restart of the primary, two copies ran between the same two servers.

## Cause

`listCopyingServers` skips a replica that has an error, and a standby keeps the error of its last attachment until the next catch-up has ended.

## Fix

A replica counts as copying while its role is `catching-up`, and for 30 s after an interruption.

## Test

`TestInterruptedCopyKeepsItsServersBusy` in `internal/ops/repair`, and `repair_overlaps_retried_copy.py`.
