# commands-1: a call that waits for a replay can fail 45 s after its start

State: open

## Found by

The commands and history tester.

## Symptom

A call waited 20 s for a dead writer's replay, and the server was then paused. The call gave `ETIMEDOUT` after 45 s, which is 25 s after the server's last answer. No data is affected.

## Cause

The fix of core-3 credits the server's progress during a `CreditedWait`, so that wait does not count toward the timeout.

## Attempts

No code was changed. Reverting core-3 gives `ETIMEDOUT` after a single outage of 5 s, which is worse than a late error after two outages. Failing a call that is 25 s old once the server is silent needs an expiry that moves earlier. But the server may start a mutation until the deadline that was sent, so credited calls would first need short deadlines.

## Test

`replay_wait_exceeds_timeout.py` shows the bug.
