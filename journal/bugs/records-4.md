# records-4: a disk from before a move away and back is served as current

State: fixed

## Found by

The tester who recorded histories.

## Symptom

After `volume move` to another server and back, an older snapshot of the volume was mounted without `accept-rollback`. A new mount read old data.

## Cause

`checkStoredWitness` ignored the witness of another replica ID, although its seal proves that it is of this history. It also ignored standbys, and the file of superseded histories had the same condition.

## Fix

A stored witness applies to every complete replica that can verify it. A replica can lack it rightly only after it has adopted the history of a forced primary, and that now removes the witness ([witness-1](witness-1.md)).

An outdated copy that is added with `--keep-state` under its former name is refused until `accept-rollback`, which is right: it lacks acknowledged calls.

## Test

`TestDiskFromBeforeAMoveIsRefused` and `TestStandbyFromBeforeItsPromotionCannotServe` in internal/mirror/replica, and `disk_from_before_move_is_served.py`.
