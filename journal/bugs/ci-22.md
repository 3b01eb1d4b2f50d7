# ci-22: TestReplayUsesTheUndoReserve's write was not deferred

State: fixed

## Found by

A run of `.ci/run`.

## Symptom

The set-up required a deferral in a reply that had none. The test had run for 11 s.

## Cause

An idle file loses its mark within 2 s, and its next write is then flushed. With a pause of 3 s between the set-up's two loops, the test failed in the same line. The first guess, the limit on the size of deferred writes, was wrong.

[ci-13](ci-13.md) and [ci-21](ci-21.md) had this cause, and every test that requires a deferral or counts flushes could fail by it. Repairing only ci-13's test was a mistake.

## Fix

The tests' in-process server already has no background flush or sync. It now also keeps idle marks (`Options.KeepsIdleMarks`). The random sequences and the replicas' tests, which run the background work, still let marks expire.

A developer who did not write the change found that no test then noticed marks that expire before their replay. `TestDeferredWritesOutlastTheTimeoutIfNoCallWaits` therefore lets them expire after its restart, and that bug is in the list of injected ones.

## Test

That test, which passed with the pause.
