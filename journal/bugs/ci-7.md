# ci-7: tests of the replica package lose their standby on an overloaded machine

State: fixed

## Found by

A run of `.ci/run` beside a second one, in `TestVerifyReportsEachKindOfDifference` and `TestStandbyFollowsALargeAppendToAnAppendOnlyFile`.

## Symptom

One comparison found no difference, and one standby could not be promoted. Both tests failed at the same time.

## Cause

The tests assumed that their process never stalls for 1.2 s. After such a stall the primary rightly drops its standby, and the catch-up repairs the differences, or has the standby unfit for a promotion. Stopping the test process for 2 s of every 4 s made the same two tests fail within three runs.

## Fix

Both replicas of a test share a clock that advances only while the test has cut the network or the standby is not running. The whole package then passed on three CPUs while it was stopped for 2 s of every 6 s. Running only six tests at once, the first attempt, made the stall rarer and is removed.

## Test

The tests of `internal/mirror/replica`.

Reviewed by a developer who did not write it: the assertions are unchanged, but with the clock stopped these tests no longer notice a healthy pair whose lease is not renewed. `TestHealthyPairRenewsItsLease` now advances the clock itself, and checks that.
