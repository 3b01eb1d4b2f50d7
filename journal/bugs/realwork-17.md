# realwork-17: /proc/PID/exe keeps the old path after a remote rename

State: open

## Found by

The tester of real programs.

## Symptom

A program that finds its resources by that link loads those of another release.

## Cause

Only working directories and open directories are watched.

## Attempts

The directory of a program that has run for 2 s is now watched, with its ancestors, and a move during those 2 s is followed then. The script passes.

Watching from the `execve` would cost every short program in a new directory a round trip. A rename of the file itself is still missed, since the server reports only the moves of directories.

## Test

`checkProgramPathFollowsRename` in `test/conformance`, and `executable_path_is_stale.py`. `small_call_differences.py` shows the old name of a renamed file, and is expected to fail. `executable_keeps_old_file_name.py` shows it for a running program, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | Another client renames a running program, its directory in its first 2 s, or an open file or its directory | `/proc/PID/exe` and `/proc/PID/fd` keep the old path | |
