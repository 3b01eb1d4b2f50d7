# volumes-6: A restart during a large overwrite keeps the volume down for its undo

State: open

## Found by

The volume tester.

## Symptom

An unmirrored server got SIGTERM when a write had replaced 90% of 900 MiB, on a disk of 100 MB/s. It took 33 s to stop, and another mount's `stat` of another file gave ETIMEDOUT. No data is affected.

## Cause

The stop ended the connections, waited 5 s for parts, and then undid the write while no call was served. The undo reads the range and its image, and rewrites it. Recovery after a kill does the same before the volume answers.

## Attempts

The planned stop is fixed. It undoes the running writes while it still serves, and later large writes wait for that. The stop takes as long as before.

After a crash the volume is still down for the undo. Recovery would have to undo in the background, with only that file locked. That was not built: its later steps restore that file's logged data and mark, and its checkpoints drop the records that say whether the write succeeded.

## Test

`TestStopServesOtherCallsWhileItUndoesALargeWrite` in internal/server, and `restart_in_large_overwrite_times_out_volume.py`. `kill_in_large_overwrite_times_out_volume.py` shows what remains.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | error or delay | A server crashes during one write that replaces hundreds of MiB | The volume is down until that write is undone, so calls can time out | Smaller writes |
