# limits-15: With quotas, redo is refused and the volume does not start

State: fixed

## Found by

The limits tester.

## Symptom

After a power loss every start failed with EDQUOT: when a user at the inode limit had run `mkdir` and `rmdir` concurrently, or when a grace period ended while the server was down.

## Cause

Redo ran each change as its user, subject to the quota of that moment, and not in the order of the system calls.

## Fix

A call that may have been acknowledged is redone with `CAP_SYS_RESOURCE`, which ext4 exempts. XFS exempts nobody. So after EDQUOT or ENOSPC, redo turns the enforcement of quotas off for that one step; a note lets the next start turn it on after a crash. Syncing the tree near a limit would not have covered the grace period.

Cost: other users of that file system are unlimited for the same moment, and a call that its quota refused just before the crash may be completed.

## Test

`TestRedoIsExemptFromQuotas` in test/diskfault. It needs a kernel with quota formats, such as Debian's 6.1, and says so where it is skipped.
