# records-4: a disk from before a move away and back is served as current

State: open

## Found by

The tester who recorded histories.

## Symptom

After `volume move` to another server and back, an older snapshot of the volume was mounted without `accept-rollback`. A new mount read old data.

## Cause

`checkStoredWitness` ignores the witness of another replica ID, although its seal proves that it is of this history.

## Attempts

None yet: there was no time. Dropping that condition needs a check that it refuses no forced replica, and no volume added with `--keep-state`.

## Test

`disk_from_before_move_is_served.py`, as an expected failure.
