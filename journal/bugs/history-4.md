# history-4: sendfile returns old data on a killed or paused mount

State: open

## Found by

The history tester.

## Symptom

After another client's overwrite, `sendfile` on an old descriptor succeeds with the old data.

## Cause

Only the mount process enforced the page lease.

## Attempts

The watchdog now drops the pages; see [killed-mount.md](../killed-mount.md). If it is killed together with the mount, no process is left to do so until the next mount starts, and that drops only the pages of open files.

## Test

`TestEndedMountServesNoOldPage`, `TestStoppedMountServesNoOldPage` and `sendfile_stale_after_mount_kill.py` cover the fixed part.

`sendfile_stale_after_watchdog_kill.py` is expected to fail: `filemap_splice_read` uses cached pages without a request, also after the connection is aborted.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Upgrades and crashes of a mount | wrong answer | A mount is killed together with its watchdog | Mappings and `sendfile` return old data, and callers can block until the next mount starts | End its programs, and mount again |
