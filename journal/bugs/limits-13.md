# limits-13: a move of a very deep working directory is missed

State: fixed

## Found by

The limits tester.

## Symptom

`../name` opened the file in the old parent.

## Cause

The server took the location from `/proc/self/fd`, which fails once the export's prefix and the path reach 4,096 bytes. The mount took that error for no move.

## Fix

The server finds the last components in the ancestors' listings, for paths of up to 64 KiB. The mount looks a long path up in parts.

## Test

`TestDeepWorkingDirectory` in `test/conformance`, and `deep_directory_move_missed.py`.
