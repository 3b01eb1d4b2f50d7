# suites-9: a server wrote to the state directory of a replica that it had lost

State: fixed

## Found by

`TestSnapshotOutlastsMove`, once in `.ci/run`.

## Symptom

Just after `volume move` had returned, removing the source's state directory gave `ENOTEMPTY`.

## Cause

The monitor of [slow replicas](../slow-replicas.md) sampled for 3 s after its last reader, and each sample created its probe file again.
The command also waits only 2 s for a server that loses its replica, since that may be dead, and then warns. That remains.

## Fix

The end of a replica's role stops the monitor, and waits up to a second for a running probe. Repeating the removal in the test was tried first, and withdrawn, since an administrator meets the same error.

## Test

`TestStoppedMonitorWritesNoProbe`. `TestSnapshotOutlastsMove` checks after 2 s that nothing has come back in the emptied state directory, and fails without the fix.
