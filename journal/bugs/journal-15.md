# journal-15: sizes are refreshed slowly after a reconnection, and not at all after the mountpoint has moved

State: open

## Found by

A reading of the journal.

## Symptom

`sendfile` and `copy_file_range` could copy too little for 200 s with 2,000 open files, and for good on a moved or lazily unmounted mount.

## Cause

Recalls were lost with their connection, and the catch-up is paced at ten files a second. The refresh was a lookup on the mountpoint's path.

## Attempts

A recall now outlives its connection and its server, and a size is raised by a notification, which needs no path. A mount that has lost its session refreshes its open files one after the other, without the pacing; many such mounts each add one call at a time to the server. Two cases remain:

- After the loss of a session, a size is old until its turn, one round trip for each open file. The calls that use it send no request.
- A moved or unmounted mount does not learn of a lower size until a `stat`.

## Test

`TestChangesDuringPartitionAreRefreshed` and `TestUndeliveredRefreshOutlivesItsServer` in `test/fault` cover the recalls. `TestNewSessionRefreshesOpenFilesWithoutPause` fails with the pacing.
