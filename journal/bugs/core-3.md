# core-3: a short outage gives ETIMEDOUT if a recent writer's mount has died

State: fixed

## Found by

The core tester.

## Symptom

A server and a writing mount died, and the server was back after 5 s. Another mount's `stat` of the written file gave `ETIMEDOUT` after 25 s.

## Cause

The wait for a replay lasts up to 23 s. It detaches the call, and a detached call got no credit for the server's progress. So the outage and the wait added up.

## Fix

`StatusWaiting` has the count `CreditedWait` if the server ends the wait itself, and the client then keeps crediting progress. A shorter wait lost, since it would forfeit the writes of a live client after an outage of 22 s.

Such a call still takes the outage plus 23 s. Mounts of the first release have a fixed timeout, and give `ETIMEDOUT` until they are upgraded.

## Test

`TestOutageAndCreditedWaitDoNotAddUp` in `internal/mount/client`, and `TestWaitForAReplayIsCredited` in `internal/storage/volume`.
