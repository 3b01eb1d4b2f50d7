# ci-21: TestFailoverDuringShippedPayloads counted four payloads, not six

State: open

## Found by

A run of `.ci/run` on a loaded machine.

## Symptom

Its check that each run logs only its first 4 MiB failed on XFS.

## Cause

Not known. An idle file loses its run within 2 s ([ci-13](ci-13.md)), so a stall between two writes may have it logged again.

## Attempts

None; there was no time.

## Test

That test.
