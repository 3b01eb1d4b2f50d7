# mount-13: getcwd and ".." keep a directory's old parent after a rename on the same mount

State: fixed

## Found by

The mount tester.

## Symptom

A process works in `a/job/work` and moves `job` to `b`, while others poll `a/job`. After 67 of 2,000 renames, `../../output` was created under the old parent.

## Cause

A poller's ENOENT invalidated the dentry, as in [mount-7](mount-7.md), and removed its name from the node table. The next rename's lookup then gave the kernel a new inode, and moved that.

## Fix

That of mount-7: the poller's lookup confirms the dentry. Pollers that make other calls still cause it; see [mapping-7](mapping-7.md).

## Test

`TestWorkingDirectoryBesidePollers` in `test/conformance`, and `dotdot_wrong_after_local_rename.py`.
