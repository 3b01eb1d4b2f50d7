# operator-5: A standby with a failed disk counts as ready, and ends the volume

State: fixed

## Found by

The operator tester.

## Symptom

`status` said `ok`. At a planned restart or switch the standby claimed the volume and failed to promote. The healthy server then counted as stale, and waited for good.

## Cause

An idle standby never noticed its disk. A claim removes the other replica from the record before the promotion has written anything.

## Fix

Each replica of a pair syncs a file every 5 s, and stops if its disk gives an I/O error. A replica that fails between its claim and its first call puts both replicas back into the record, under the epoch of that claim. A probe before the claim would still have left a window, and would miss a promotion that lacks space. A disk that hangs without an error is still noticed only at the next change.

## Test

`TestIdleStandbyNoticesItsFailedDisk` in `internal/mirror/replica`. `TestFailedPromotionReturnsTheVolume` and `TestRandomFaultsWithFailedPromotions` in `internal/mirror/failover`.
