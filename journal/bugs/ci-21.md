# ci-21: TestFailoverDuringShippedPayloads counted four payloads, not six

State: fixed

## Found by

A run of `.ci/run` on a loaded machine.

## Symptom

Its check that each run logs only its first 4 MiB failed on XFS.

## Cause

An idle file loses its mark, and so its run, within 2 s ([ci-13](ci-13.md)). After a stall between two writes, the rest of the run was logged. A pause of 3 s before the last write of a run gave five payloads on both file systems.

## Fix

That of [ci-22](ci-22.md). The test then passed with the pause.

## Test

That test.
