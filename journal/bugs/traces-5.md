# traces-5: a false EDEADLK for a wait that has returned

State: fixed

## Found by

The tester of recorded histories.

## Symptom

`F_SETLKW` gave `EDEADLK` for another client's wait that had already returned `EINTR`, while that client's requests were delayed.

## Cause

The mount returns `EINTR` without the reply to its cancellation, so the wait stayed in the server's deadlock graph.

## Fix

Before it reports a cycle, the server sends the other sessions in it a recall, whose acknowledgement follows their cancellations, and then looks again. A true deadlock between clients costs one more round trip.

At first the server waited only 3 s, so the error remained for a client that was unreachable for longer. Now it reports only a cycle whose other sessions have all answered, and looks at the locks again every 200 ms. A silent client outside that cycle delays the report by 200 ms. The protocol is unchanged, and mounts of the first release got `EDEADLK` in 5 ms.

Cost: a true deadlock with an unreachable client lasts until that client returns or its session ends. A wait in an unconfirmed cycle notices an unlock up to 200 ms late.

## Test

`TestDelayedCancellationCausesNoDeadlock`, `TestUnconfirmedCycleEndsWithSession` and `TestSilentClientHidesNoOtherDeadlock` in `internal/server` fail without the fix. `interrupted_wait_gives_false_deadlock.py` and `unreachable_waiter_gives_false_deadlock.py` pass.
