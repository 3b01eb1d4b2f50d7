# 13-9: the pause storm fails calls when CPU time is short

State: fixed

## Found by

The first review of the release.

## Symptom

At full size, 8 of 15 runs ended in ETIMEDOUT. Also reported as journal-37.

## Cause

A call had 25 s however alive its server was.

## Fix

Time in which the server reports progress does not count; see [pause-storm.md](../pause-storm.md).

## Test

`TestPauseStorm`, with `-full -server-cpus 2` in `make test-scale`.
