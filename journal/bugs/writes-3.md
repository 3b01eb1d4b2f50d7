# writes-3: a planned restart during a large overwrite keeps the server's other volumes down

State: open

## Found by

The write tester.

## Symptom

A `stat` on another volume of that server gave `ETIMEDOUT`.

## Cause

Each volume ran `EndLargeWrites` in its own `Detach`. One without a large write closed at once, and stayed down until the process had exited and restarted.

## Attempts

In `manager.Close`, a volume that is not handed over serves until each volume has ended its large writes. A handover waits for no other volume.

Cost: those volumes close after the undo and after the other volumes' flush for a handover, instead of beside them.

What remains: refusing their own large writes for that long caused [stops-2](stops-2.md), so they admit them again after 1 s. One that is running when the first undos end is undone after the other volumes have closed.

## Test

`TestCloseServesOtherVolumesDuringAnUndo` and `TestUndoDoesNotDelayAHandover` in internal/mirror/failover, and `restart_in_large_overwrite_times_out_other_volume.py`. `write_during_stop_keeps_other_volume_down.py` shows the remainder, as an expected failure.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | error or delay | A write that replaces hundreds of MiB begins while a planned stop waits for another volume's undo | The server's other volumes are down until it is undone too | Smaller writes |
