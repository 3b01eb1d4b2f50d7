# operator-23: The archive of a standby lacks calls

State: open

## Found by

The operator tester.

## Symptom

The documented backup, run on a server that had become the standby, archived a tree that lacked hundreds of acknowledged renames.

## Cause

A standby acknowledges a record once it is in its log, and applies it when its outcome arrives. The archive leaves the log out.

## Attempts

The manual now has a procedure for mirrored volumes, which first makes the backup's server the primary. That archive is complete.

The first release's procedure, run on a standby, still lags. A freeze blocks the server without notice, so only a tree that is always complete would fix it: each reply would wait for a second flush on both servers and for the standby's serial applier, and no write could be deferred. That was not built. A smaller backlog only makes the gap smaller.

## Test

`TestMirroringManual` in test/deploy follows the new procedure under load. `standby_archive_lacks_calls.py` shows the old one.
