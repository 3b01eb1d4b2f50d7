# history-6: SIGTERM blocks a volume with a mapped file for up to 20 s

State: fixed

## Found by

The history tester.

## Symptom

A graceful restart refused every client for 12 to 20 s while a SQLite WAL database was in use.

## Cause

`Detach` closed the connections and waited for their calls, one of which waited for a recall on a closed connection.

## Fix

`Detach` interrupts the waits for recalls, and such a mutation counts as late, so its client repeats it. The slowest call of the script now takes 0.2 s. A first version returned without passing through the slot, and so left the detach timer running; the simulation found that.

## Test

`TestDetachDoesNotWaitForPageOwner` failed without the fix.
