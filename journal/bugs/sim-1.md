# sim-1: The simulation counts a wait for a replay as an outage

State: fixed

## Found by

`TestSeeds`, with seed 41, after a change to the log had shifted its schedules.

## Symptom

`timeout: open on host3.6 returned after 30.39 s of outage`. The call met an outage of 22.5 s, waited 8 s on a running server for a dead writer's replay, and succeeded.

## Cause

The checker was wrong. By docs/reference/guarantees.md that wait does not count toward the timeout (core-3). But the mount had nothing else in flight, and the checker took only replies other than pings for service.

## Fix

A ping's reply counts as service while that connection has a call in a `CreditedWait` without a final reply, and the disk is not hung. At all other times the check is as before.

## Test

Seed 41 failed at c6f2215, and passes there with this change. The simulation's injected bugs are still detected.

Reviewed by a developer who did not write it: a credited wait hides an outage of that mount's other calls, as any other call's reply already did, and a wait that never ends still fails the run.
