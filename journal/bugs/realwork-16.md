# realwork-16: inotify misses the deletion of a file that was just linked

State: open

## Found by

The tester of real programs.

## Symptom

No `IN_DELETE_SELF` arrives within 25 s of the `link`.

## Cause

The mount reports one more link to the kernel for that time, so that a racing `link` reaches the server.

## Attempts

None yet: there was no time.

## Test

`inotify_misses_deletion_after_link.py`, which is expected to fail.
