# mapping-7: ".." keeps the old parent after a rename beside statfs of the old name

State: open

## Found by

The tester of the mount's fixes.

## Symptom

As [mount-13](mount-13.md), but the pollers call `statfs`, watch the name, or walk through it: 4 of 306 renames.

## Cause

Those calls make no request on the directory, so the mount cannot confirm the dentry. The kernel invalidates it, and the next rename gets a new inode before the repair has run.

## Attempts

None yet. `statfs` could take the deferred failure as `stat` does; the other calls need the fix that [history-8](history-8.md) needs.

## Test

`poller_detaches_working_directory.py`, which is expected to fail.
