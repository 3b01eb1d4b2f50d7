# links-1: the POSIX lock of a file that was closed in an outage outlasts it

State: fixed

## Found by

The tester of the core.

## Symptom

A `close` during a 32 s partition returned 0. For up to a second after that mount had answered further calls, the lock still conflicted.

## Cause

A failed unlock was repeated only once a second, and before the mount's next lock. A conflict makes the holder repeat its unlocks only for `flock` and OFD locks.

## Fix

The mount repeats its failed unlocks before it passes a reply from the server on, and before `F_GETLK`. Draining the holder at each POSIX conflict lost: it adds a round trip to every busy SQLite lock, and 3 s if the holder is silent.

Until the mount is reachable, the lock still conflicts; that is a known issue, as for `flock`.

## Test

`TestFailedUnlockPrecedesNextReply` and `closed_lock_outlasts_outage.py`.
