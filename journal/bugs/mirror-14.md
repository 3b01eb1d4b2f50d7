# mirror-14: a catch-up misses a foreign change just before a crash

State: open

## Found by

The work on the [change journal](../change-journal.md).

## Symptom

The replicas differ in a file or directory that another process changed directly in the export.

## Cause

After a kill or a power loss, a file or directory above 64 KiB that the log names is taken to have only the server's changes if its ctime is at most 0.1 s after the last write of the log.

## Test

None yet.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | A process changes a file or directory above 64 KiB directly in the export while the server changes it too, from 5 s before a crash to 0.1 s after | The catch-up omits the change, so the replicas differ | Change a mirrored volume only through nelfs, or run `nelfs volume rescan` |
