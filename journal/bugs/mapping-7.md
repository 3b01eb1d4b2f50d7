# mapping-7: ".." keeps the old parent after a rename beside statfs of the old name

State: fixed

## Found by

The tester of the mount's fixes.

## Symptom

As [mount-13](mount-13.md), but the pollers call `statfs`, watch the name, or walk through it: 4 of 306 renames.

## Cause

The kernel invalidated the dentry after such a call's failed lookup, and the next rename got a new inode before the repair had run.

## Fix

That rename uses the watched inode if its dentry has the same parent, and otherwise an alias, after which the mount moves the real dentry. `statfs` no longer invalidates it. [history-8](history-8.md) has the milliseconds that remain.

## Test

`TestWorkingDirectoryBesidePollers` in `test/conformance`, and `poller_detaches_working_directory.py`.
