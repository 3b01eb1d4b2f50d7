# traces-5: a false EDEADLK for a wait that has returned

State: open

## Found by

The tester of recorded histories.

## Symptom

`F_SETLKW` gave `EDEADLK` for another client's wait that had already returned `EINTR`, while that client's requests were delayed.

## Cause

The mount returns `EINTR` without the reply to its cancellation, so the wait stayed in the server's deadlock graph.

## Fix

Before it reports a cycle, the server sends the other sessions in it a recall, whose acknowledgement follows their cancellations, and then looks again. A true deadlock between clients costs one more round trip.

The server waits 3 s, as for a closed `flock`, so the error remains for a client that is unreachable for longer. Waiting without a limit would need the wait to be repeated until that session ends, and there was no time to test that.

## Test

`TestDelayedCancellationCausesNoDeadlock` in `internal/server`, and `interrupted_wait_gives_false_deadlock.py`. `TestSilentClientStaysInDeadlockCycle` asserts the rest. `unreachable_waiter_gives_false_deadlock.py` shows it with a delay of 6 s, and is expected to fail.
