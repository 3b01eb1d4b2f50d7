# mirror-14: a catch-up misses a foreign change just before a crash

State: fixed

## Found by

The work on the [change journal](../change-journal.md).

## Symptom

The replicas differ in a file or directory that another process changed directly in the export.

## Cause

After a kill or a power loss, a file or directory above 64 KiB that the log names is taken to have only the server's changes if its ctime is at most 0.1 s after the last write of the log.

## Fix

The exemption is gone: a file whose ctime is after the journal's last save is compared whole. No time stamp could replace that. A foreign write in the same clock tick as the server's last one leaves the same ctime, and its event ends with the process.

## Test

`TestCatchUpFindsAForeignChangeJustBeforeACrash` in `internal/mirror/replica` fails without the fix.
