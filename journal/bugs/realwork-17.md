# realwork-17: /proc/PID/exe keeps the old path after a remote rename

State: open

## Found by

The tester of real programs.

## Symptom

A program that finds its resources by that link loads those of another release.

## Cause

Only working directories and open directories are watched.

## Attempts

None yet: there was no time.

## Test

`executable_path_is_stale.py`, which is expected to fail.
