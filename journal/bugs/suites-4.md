# suites-4: a busy server takes an existing LVM snapshot for absent

State: fixed

## Found by

A search for the cause of [suites-3](suites-3.md) elsewhere. It was never released.

## Symptom

The output of `lvs` or `blkid` could be empty, without an error. By reading, a deletion then left the logical volume behind, and a mount failed.

## Cause

The pipe was closed 100 ms after the program's exit, even if its reader had not run yet, and that counted as a success.

## Fix

Standard output goes to a memory file, which is read after the exit.

## Test

`TestProgramOutputIsCompleteOnABusyServer` in `internal/ops/snapshot` failed 5 of 8 runs without the fix.
