# commands-1: a call that waits for a replay can fail 45 s after its start

State: open

## Found by

The commands and history tester.

## Symptom

A call waited 20 s for a dead writer's replay, and the server was then paused. The call gave `ETIMEDOUT` after 45 s, which is 25 s after the server's last answer. No data is affected.

## Cause

The fix of core-3 credits the server's progress during a `CreditedWait`, so that wait does not count toward the timeout.

## Attempts

No code was changed, since for this sequence two promises exclude each other. A call has waited 20 s when the server pauses. To end within 30 s of its start, it must fail after at most 10 s of that pause; but a pause of 10 s must fail nothing. The first release kept both by waiting only 8 s for a writer, which lost the writes of live clients (13-4).

A detached call is never executed, so its expiry could safely move earlier. That would only exchange a late error after a long outage for a false one after a short outage, and was not built.

## Test

`replay_wait_exceeds_timeout.py` shows the bug.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | An outage begins while a call waits for a dead writer or a large transfer | The call fails only after up to 45 s | |
