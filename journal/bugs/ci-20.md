# ci-20: TestRedoFitsAfterAStagedWrite had no space for its set-up on XFS

State: open

## Found by

A run of `.ci/run`.

## Symptom

The test's own `fallocate` of 39 MiB gave `ENOSPC`, with 44 MiB free before a 2 MiB allocation and a 2 MiB stage.

## Cause

Not known. XFS's speculative preallocation may have taken the last MiB.

## Attempts

48 runs, 12 at a time, passed.

## Test

That test.
