# volumes-6: A restart during a large overwrite keeps the volume down for its undo

State: open

## Found by

The volume tester.

## Symptom

An unmirrored server got SIGTERM when a write had replaced 90% of 900 MiB, on a disk of 100 MB/s. It took 33 s to stop, and another mount's `stat` of another file gave ETIMEDOUT. No data is affected.

## Cause

The stop ends the connections, waits 5 s for parts, and then undoes the write while no call is served. The undo reads the range and its image, and rewrites it. By the code, recovery after a kill does the same before the volume answers.

## Attempts

None, for lack of time. A stop could undo the running writes while it still serves, but must then hold new ones back without making their clients stage them. Recovery would have to undo in the background, with only that file locked.

## Test

`restart_in_large_overwrite_times_out_volume.py` shows the bug.
