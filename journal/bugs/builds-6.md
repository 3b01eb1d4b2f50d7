# builds-6: a program's directory is never watched after an early upgrade or lookup

State: fixed

## Found by

The tester of builds.

## Symptom

`/proc/PID/exe` never followed a move of its directory, if `nelfs upgrade` or a lookup of another hard link came in the program's first 2 s.

## Cause

An upgrade lost the timer that starts the watch, and the timer used the file's latest name.

## Fix

The handle keeps the directory of its open, the handoff carries that, and a successor starts a timer for each running program.

## Test

`TestProgramPathFollowsRemoteMove` in `test/workstation`, and `program_directory_is_not_watched.py`.
