# mirror-12: Large writes keep a catch-up from ending

State: fixed

## Found by

The mirror tester.

## Symptom

Eight programs that each rewrote 64 MiB in one call kept the volume on one copy.

## Cause

The limit counted calls, and never fell below 100 a second.

## Fix

Writes have a second limit, which counts each 256 KiB, down to 25 MiB/s. With one limit for both, each small call would wait behind the large writes.

## Test

`TestMutationLimitSlowsLargeWritesAlone` in `internal/storage/volume`.
