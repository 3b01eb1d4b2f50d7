# history-9: mkdir gives ESTALE under `nelfs run` beside a directory move

State: fixed

## Found by

The history tester.

## Symptom

101 of 7,446 calls gave ESTALE.

## Cause

The mount asked for a second walk, which the kernel does not make after the last lookup of `mkdir`.

## Fix

See [second-walk.md](../second-walk.md).

## Test

`TestWalkMeetsTwoDirectoriesThatCannotMove`, and `directory_move_gives_estale.py`.
