# replicas-12: a repair starts a second copy beside one that was interrupted

State: open

## Found by

The tester of the replicas.

## Symptom

After a restart of the primary, two copies ran between the same two servers.

## Cause

`listCopyingServers` skips a replica that has an error, and a standby keeps the error of its last attachment until the next catch-up has ended.

## Test

`repair_overlaps_retried_copy.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A repair's copy is interrupted once, as by a restart of its primary | Another copy starts on the same servers, and competes for their disks and free space |  |
