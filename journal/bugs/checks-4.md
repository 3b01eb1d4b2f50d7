# checks-4: the standby's copy of a snapshot has later mtimes of directories

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

After the primary had stopped, a directory in a snapshot had an mtime 105 ms later than the volume ever had.

## Cause

A standby sets the logged mtimes of directories only at a checkpoint, a comparison or a takeover. The storage command copies those that its own kernel chose.

## Test

`snapshot_copies_differ_in_mtimes.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | A workstation reads a snapshot from the server that was the standby | Recently changed directories have a slightly later mtime |  |
