# journal-16: ".." uses the old parent of a directory that is not watched

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

After a remote rename, `../x` through an `O_PATH` descriptor, or one that is under a second old, reaches the old parent.

## Cause

The kernel follows `..` without a request, and the mount watches an open directory only after its first second.

## Attempts

None yet: there was no time.

## Test

`dotdot_uses_old_parent.py`, which is expected to fail.
