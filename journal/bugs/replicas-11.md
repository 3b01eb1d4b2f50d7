# replicas-11: a replica whose disk hangs is never repaired

State: open

## Found by

The tester of the replicas.

## Symptom

With a repair delay of 5 s, a standby on a frozen file system was still `waiting` after 30 s, or `catching-up` if its server had kept running. `nelfs status` named no cause.

## Cause

The planner takes a replica on a server that answers for absent only if its role is `failed`.

## Test

`hung_disk_is_never_repaired.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | error or delay | A replica's disk hangs instead of failing, and its server answers | No repair starts, so the volume keeps one copy | Stop that server |
