# ci-catch-up: On a busy machine a catch-up takes minutes, and wait-sync cannot see its end

State: fixed

## Found by

`TestFaultsUnderLoad` under the race detector, on few CPUs.

## Symptom

The wait for an in-sync pair failed after 90 s. In some runs the catch-up ended a second after the load did. In others the pair was in sync, and every server seemed not to answer.

## Cause

A trace of the rounds showed 20 to 50 mutations a second, which the limit of 100 does not slow, and rounds of 1 to 4 s. The standby asked for a pause only after a round of under 1 s. Yet a paused round took under 0.5 s, since the calls no longer competed for the CPUs.

Separately, each survey gave a server 1 s for a new TLS connection.

## Fix

At the lowest limit the standby tries a pause every 10 s, however long its rounds are. Cost: with a standby that is too slow even then, mutations stop for 2 s in about every 12. During a wait, the timeout of a survey grows to 10 s.

## Test

`TestCatchUpEndsIfOnlyAPauseShortensItsRounds` in `internal/mirror/replica`. `TestWaitGetsTheAnswerOfASlowServer` in `internal/mirror/failover`.
