# operator-1: A move leaves mounts behind while another server hangs

State: fixed

## Found by

The operator tester.

## Symptom

A mount whose wait for the map was at a paused, unrelated server lost a moved volume for 60 s, and with it its locks and unlinked files.

## Cause

`volume move` only slept 2 s before it retired the source, and a mount that could not connect did not ask for the map.

## Fix

A mount that knows both servers connects through the primary search, so the source can list those that do not. The move waits for them, which covers mounts of the first release, and fails after 90 s with nothing switched. A mount that keeps dialing also asks other servers for the map, after 2 to 4 s and then ever less often; that covers failovers and address changes.

The cost is that a move can wait 70 s for a hung server's waiters, or 60 s for a dead workstation.

## Test

`TestMoveWaitsForAMountWithAnOldMap` and `TestMountThatKeepsDialingAsksForTheMap` in test/deploy.
