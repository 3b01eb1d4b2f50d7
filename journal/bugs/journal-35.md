# journal-35: the 30 s bound can be exceeded

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

By callers outside the mount's PID namespace, by paths with over eight symlinks in one directory, and by repeated outages of 1 to 2 s.

## Cause

The mount cannot see the start of those system calls.

## Attempts

None. It comes from reading, and was not reproduced.

## Test

None yet.
