# journal-15: sizes are refreshed slowly after a reconnection, and not at all after the mountpoint has moved

State: open

## Found by

A reading of the journal.

## Symptom

`sendfile` and `copy_file_range` could copy too little for 200 s with 2,000 open files, and for good on a moved or lazily unmounted mount.

## Cause

Recalls were lost with their connection, and the catch-up is paced at ten files a second. The refresh was a lookup on the mountpoint's path.

## Attempts

A recall now outlives its connection and its server, and a size is raised by a notification, which needs no path. A mount that has lost its session refreshes its open files one after the other, without the pacing; many such mounts each add one call at a time to the server.

A moved or covered mount finds another path to itself in the mount table. A lazily unmounted one has none, and a descriptor of its own would keep the volume from ending. It therefore stats the file through a program's descriptor in `/proc`, and answers that GETATTR like the lookup. It searches every process if the opener has none.

Two cases remain. A mount that is silent for 3 s has old sizes until it has caught up, and after the loss of a session, a size is old until its turn, one round trip for each open file. `FIONREAD` and `filemap_splice_read` use `i_size` without a request.

## Test

`TestChangesDuringPartitionAreRefreshed` and `TestUndeliveredRefreshOutlivesItsServer` in `test/fault` cover the recalls. `TestNewSessionRefreshesOpenFilesWithoutPause` fails with the pacing. `TestSizeIsLoweredOnMovedMount` and `TestSizeIsLoweredOnDetachedMount` failed without their searches.

`unmounted_volume_keeps_old_size.py` passes. `silent_mount_keeps_old_size.py` and `new_session_keeps_old_sizes.py` are expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | A mount is silent for 3 s, or has just lost its session | `sendfile`, `FIONREAD`, page faults and append offsets use a wrong size until it has caught up | `fstat` first |
