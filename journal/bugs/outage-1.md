# outage-1: an outage spoils jobs that exit with 0

State: fixed

## Found by

A trial of a studio's weekly work.

## Symptom

In a 120 s pause of the server, Blender wrote 18 of 28 frames without their texture. In 35 s, Python and bash ran the wrong module and command, and a running program died of `SIGBUS`.

## Cause

Programs take `ETIMEDOUT` for "absent", and a page fault can report an error only as a signal. After the first timeout every call failed at once.

## Fix

The option `hard`, a wait of its own for each call by default, and `nelfs volume set --lease`: see [hard-mounts.md](../hard-mounts.md). A default mount still gives an error within 30 s, as promised.

## Test

`compute_through_outage.sh`, `search_path_through_outage.sh`, `render_through_outage.sh` and `jobs_through_long_partition.sh`. With `HARD=false` the first two show the bug. `hard_test.go` and `ownwait_test.go` in `test/fault`.
