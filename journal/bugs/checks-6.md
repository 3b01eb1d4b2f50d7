# checks-6: a mount of a deleted snapshot times out

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

With the source `nelfs:/.snapshots/VOLUME/NAME`, each call after the deletion gives `ETIMEDOUT` after 25 s. The guide promises `ENOTCONN`.

## Cause

`updateSnapshots` aborts a deleted snapshot only on a mount of the whole namespace.

## Test

`mount_of_deleted_snapshot_times_out.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | The snapshot that is a mount's source is deleted | Calls wait as in an outage | Unmount it first |
