# replicas-11: a replica whose disk hangs is never repaired

State: fixed

## Found by

The tester of the replicas.

## Symptom

With a repair delay of 5 s, a standby on a frozen file system was still `waiting` after 30 s, or `catching-up` if its server had kept running. `nelfs status` named no cause.

## Cause

The planner takes a replica on a server that answers for absent only if its role is `failed`.

## Fix

A replica also counts as absent while it is opening, and once its probe has owed a flush for 10 s, which `nelfs status` then says.

## Test

`TestReplicaOnAHungDiskIsReplaced` in `internal/ops/repair`, and `hung_disk_is_never_repaired.py`.
