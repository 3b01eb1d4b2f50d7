# loops-1: calls timed out in a full-size pause storm on starved CPUs

State: open

## Found by

`TestPauseStorm -full`, soon after the server got its event loops, while it had two Ps for each CPU.

## Symptom

A call gave `ETIMEDOUT` in three of six runs. Two of three failed, before the pause, with the server and all 4,000 clients on four
CPUs at a CPU pressure of 67%. One of three failed on 32 vCPUs whose host withheld about a sixth of their time.

## Cause

Not known. A call times out only after 25 s without reports of progress. With two Ps for each CPU, `rpc.IsSaturated` noticed a
queue later, and the server took more of the CPUs that it shared with the clients. 06d6d31 was not run under the same conditions.

## Attempts

The server has one P for each CPU again. That is not known to be the fix.

## Test

That test. None can show a failure whose cause is unknown.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | 256,000 calls in flight while the server and its clients lack CPU time | A call has failed with `ETIMEDOUT`, for an unknown reason | Give the server CPUs of its own |
