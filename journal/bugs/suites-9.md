# suites-9: a test removed a replica that its server was still closing

State: fixed

## Found by

`TestSnapshotOutlastsMove`, once in `.ci/run`. It was not reproduced, so the cause is from reading.

## Symptom

The test's `os.RemoveAll` of the former server's disk gave `ENOTEMPTY` for the state directory.

## Cause

`volume move` returns once the new server has the volume alone. The former one closes its replica when it gets the new map, and until then can create a file there, such as its journal of changes.

## Fix

The test repeats the removal until it succeeds.

## Test

The same, which meets the race rarely.
