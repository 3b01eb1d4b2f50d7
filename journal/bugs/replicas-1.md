# replicas-1: a planned restart gives ENOSPC to a large overwrite on a nearly full volume

State: fixed

## Found by

The tester of replicas. It came from the fix of [volumes-6](volumes-6.md), and was never released.

## Symptom

Four writers each replaced 24 MiB in a loop. Within four restarts with SIGTERM, one got `ENOSPC`.

## Cause

The stop answered the undone write and its repetition with `ESTALE`. With one more after the restart, the mount had used its three attempts, and fell back to a stage.

## Fix

The stop answers such writes as late, which the mount repeats without counting an attempt.

## Test

`TestLargeWriteDuringAStopIsLate` in internal/storage/volume, and `stop_gives_enospc_to_large_overwrite.py`.
