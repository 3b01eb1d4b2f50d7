# loops-1: calls timed out in a full-size pause storm on starved CPUs

State: open

## Found by

`TestPauseStorm -full`, after the server got its event loops.

## Symptom

A call gave `ETIMEDOUT`, before the pause, in three of four runs with the server and all 4,000 clients on four busy CPUs (`-rate 1000`).
06d6d31 passed its one run there, so this is probably a regression. One of three runs also failed on 32 vCPUs whose host withheld about a sixth of their time.

On an idle machine with 32 CPUs, bb20c46 passed once at full size, and once with `-server-cpus 2`.

## Cause

Not known. A call times out only after 25 s without reports of progress. One passing run took 30 s to saturate the server,
against 10 s with 06d6d31, so the longer storm may expose a gap in those reports.

## Attempts

The server had two Ps for each CPU, with which `rpc.IsSaturated` noticed a queue later. It has one again, and the test has failed since.

## Test

That test, with `taskset` for four CPUs beside other load. No test shows it reliably.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | 256,000 calls are in flight while the server and its clients lack CPU time | A call can fail with `ETIMEDOUT`, although the server is working | Give the server CPUs of its own |
