# caches-6: a cache misses a change of inode flags on an older kernel until the file is closed

State: open

## Found by

The work on the [change feed](../change-feed.md).

## Symptom

A cache answered with the earlier state for up to 60 s after a `chattr` in the export, a remount of the export with other options, or a new mount inside it. After a remount to `strictatime`, caches went on reading without an atime update until the volume was opened again.

## Cause

The change feed got no event for these, so the entry stayed valid until it expired. The tree read its mount's flags only once.

## Fix

Each validation polls the mount table. After a change, the primary compares the export's options and the mountpoints inside it, and empties the caches only if those differ. A fill that overlaps any change of the table is repeated, since a second remount could otherwise hide the first.

Linux 7.3 reports a change of flags to fanotify, so `chattr` was already exact there. On a kernel that fails a probe for that, the primary also watches closes while it has caches, and invalidates each file with a recent ctime that another process closes. That covers `chattr` and `xfs_io`.

**Open:** on such a kernel, nothing at all reports the ioctl of a process that keeps the file open. A `stat` for each validated call would cost the primary what caches save it.

## Test

`internal/server/cacheexternal_test.go`, with six injected bugs. `cache_misses_flags_of_open_file.py` is expected to fail on Linux 6.12, and passes on 7.3.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | The server of a volume with caches runs a kernel that reports no change of inode flags, such as 6.12. A process there changes a file's flags directly in the export, and keeps the file open | A cache gives the earlier ctime until that process closes the file, or for up to 60 s | Use `chattr`, which closes it |
