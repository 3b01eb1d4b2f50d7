# limits-13: a move of a very deep working directory is missed

State: open

## Found by

The limits tester.

## Symptom

`../name` opens the file in the old parent.

## Cause

The server takes the location from `/proc/self/fd`, which fails once the export's prefix and the path reach 4,096 bytes. The mount takes that error for no move.

## Attempts

None yet: there was no time.

## Test

`deep_directory_move_missed.py`, which is expected to fail.
