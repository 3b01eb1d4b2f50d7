# handoffs-4: an upgrade early in an outage restarts the timeout of a blocked lock request

State: open

## Found by

The tester of clients and in-place upgrades. The first release has it too.

## Symptom

`flock` gave `ETIMEDOUT` after 34.8 s, and after 25.4 s without the upgrade.

## Cause

The handoff interrupts the wait and parks the request. The successor starts it again with `tryLock`, which has 25 s of its own. The wait can be interrupted until the connection's silence timeout of 12 s, so the bound is about 37 s.

## Attempts

None was built. The handoff could carry the start of the outage for a parked request, but a wrong start would fail a lock request during a short pause, which is worse than a late failure.

## Test

`upgrade_restarts_lock_wait_timeout.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | `nelfs upgrade` runs in the first 12 s of an outage | A blocked lock request fails only after up to 37 s | |
