# readers-5: the recovery undoes a direct change that was synced

State: open

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

A file is written through a mount, and then directly in the export. `sync` follows, as the operations guide advises, and the server is killed. After the recovery the file has the earlier content and size. That happens with 0 or 3 s between the two writes, and not with 12 s.

## Cause

The redo repeats each logged change that the log does not show as synced. Another process's `sync` adds nothing to the log.

## Test

`recovery_undoes_synced_direct_change.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A file is changed through a mount and then directly in the export, and the server crashes within seconds | The direct change is undone, also after `sync` | Change a volume only through a mount |
