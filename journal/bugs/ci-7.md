# ci-7: tests of the replica package lose their standby on an overloaded machine

State: open

## Found by

A run of `.ci/run` beside a second one, in `TestVerifyReportsEachKindOfDifference` and `TestStandbyFollowsALargeAppendToAnAppendOnlyFile`.

## Symptom

One comparison found no difference, and one standby could not be promoted. Both tests failed at the same time.

## Cause

Inferred: the standbys were dropped during a stall, as in [ci-6](ci-6.md). A catch-up then repaired the differences before the comparison was repeated. The package ran 32 tests at once, each of which formats and flushes two disks.

## Attempts

It now runs six at once; no test's limits or workload changed. These tests still assume that no stall exceeds 1.2 s, and the stall itself was not traced.

## Test

The tests of `internal/mirror/replica`.
