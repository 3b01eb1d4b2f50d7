# mount-14: `flock` reports a conflict after the holder's `close`, across a server restart

State: open

## Found by

The mount tester.

## Symptom

A holder closed its file while the server was down. Another client that reconnected first got EWOULDBLOCK in 3 of 10 rounds.

## Cause

The server reported the conflict at once if the holder's session had no connection. The last close of a description reaches the mount only after it has returned (`fuse_file_release`).

## Attempts

The server now waits 3 s for the holder's closes, connected or not. The script gave 0 of 10.

A holder that stays unreachable for longer still causes EWOULDBLOCK, until it returns or its lease ends. The server cannot tell that lock from one that is still held, for which EWOULDBLOCK is the right answer. Nor can the holder's `close` wait for the unlock: its FLUSH does not say whether it is the last (`fuse_flush`), and the RELEASE is sent in the background.

## Test

`TestLockClosedDuringOutageCausesNoConflict` in `test/fault` covers the wait. `flock_conflict_with_unreachable_closer.py` shows what remains.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Locks and other coordination | wrong answer | A client closes a file with `flock`, and is then unreachable for 3 s; or closes any locked file during an outage | Others get `EWOULDBLOCK` until it returns or its lease ends | A blocking lock |
