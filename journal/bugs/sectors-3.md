# sectors-3: No test detects the injected bug "zeros of a hole replace an unlogged payload"

State: fixed

## Found by

A run of `TestCheckersDetectInjectedBugs`.

## Symptom

With that bug compiled in, every selected test of test/crash passed. The product was correct.

## Cause

The bug extends a hole's zeros to the end of its block. That showed in the undo of deferred changes, which 06d6d31 no longer has. Today it matters only when `accept-rollback` keeps a deferred write after a logged hole, and no test did that.

## Fix

A test of that case.

## Test

`TestDeferredWriteAfterAHoleSurvivesARestoredSnapshot` in test/crash, which fails with the injected bug.
