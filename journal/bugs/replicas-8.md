# replicas-8: short stalls hide a slow CPU

State: open

## Found by

The tester of the replicas.

## Symptom

A standby that was stopped for 70 of each 80 ms stayed in sync, and `nelfs status` said `ok`. A create and an unlink took 60 to 140 ms instead of 8. With 700 of each 800 ms, it was left out after 18 s.

## Cause

`stallMeter` counts only how late its timer of 50 ms is, and only from 40 ms on. A stall of under 90 ms that begins just after a tick counts as none.

## Test

`throttled_standby_is_not_left_out.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A replica's server is throttled in stalls of under 90 ms, as by a CPU quota with a short period | It is not left out, so each change waits for it, and `nelfs status` says `ok` | Stop that server |
