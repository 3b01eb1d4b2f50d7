# mirror-7: A forced promotion without a record erases the other replica's newer files

State: fixed

## Found by

The mirror tester, and the operator tester (operator-13).

## Symptom

After etcd had lost the record, `force-primary` for the stale replica made the other catch up, which removed the only copy of the newer files.

## Cause

Without a record the forced replica keeps its history, since it may be current. The other replica took the same history as permission to copy.

## Fix

The force marks the history. A former primary refuses to copy if that mark is in or after the last epoch that both share. A standby that was following still catches up by itself. Starting a new history would have ended all locks even where the force loses nothing. Cost: a former primary's directories must be moved away even if it was the stale one.

## Test

`TestFormerPrimaryKeepsItsTreeAfterAForcedPromotion` in `internal/mirror/replica`. `TestForceWithoutARecordMarksTheHistory` in `internal/mirror/failover`.
