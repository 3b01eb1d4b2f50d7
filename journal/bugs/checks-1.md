# checks-1: a snapshot lacks the writes whose replay is awaited

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

Twenty appends returned, and the server was killed. A snapshot that was taken after the restart, and before the writer's replay, had 110 bytes of the file. The volume had all 200.

## Cause

Recovery cuts the file back to its mark. Every call on it waits for the replay, but `PauseTree` does not.

## Test

`snapshot_lacks_replayed_writes.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A snapshot is taken after a crash or failover, before a writer has reconnected | The snapshot lacks that writer's last unsynced appends | Wait 23 s |
