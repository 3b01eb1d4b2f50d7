# mapping-6: after a session's end, the mount's own pread discards its stores

State: fixed

## Found by

The mapping tester.

## Symptom

A `pread` in the new session preceded the writeback, which was then refused.

## Cause

The server took the mount's former session for another client, whose ownership a read ends (journal-3).

## Fix

The server remembers the host and instance of an ended owner, and that instance's calls leave the ownership alone. It forgets this at a restart, and then refuses the stores as before. Holding the calls in the mount lost: one that is in flight is retransmitted at once, and a truncation blocks the writeback that it would wait for.

## Test

`TestOwnCallsKeepPagesOfEndedSession` failed without the fix.
