# writes-3: a planned restart during a large overwrite keeps the server's other volumes down

State: fixed

## Found by

The write tester.

## Symptom

A `stat` on another volume of that server gave `ETIMEDOUT`.

## Cause

Each volume ran `EndLargeWrites` in its own `Detach`. One without a large write closed at once, and stayed down until the process had exited and restarted.

## Fix

In `manager.Close`, a volume that is not handed over serves until each volume has ended its large writes. A handover waits for no other volume.

Cost: those volumes close after the undo and after the other volumes' flush for a handover, instead of beside them. Their own large writes wait for the restart, as before.

## Test

`TestCloseServesOtherVolumesDuringAnUndo` and `TestUndoDoesNotDelayAHandover` in internal/mirror/failover, and `restart_in_large_overwrite_times_out_other_volume.py`.
