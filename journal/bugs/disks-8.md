# disks-8: a standby with coarser timestamps changes mtimes at a switch

State: fixed

## Found by

The tester of the server's storage.

## Symptom

With 128-byte ext4 inodes on the standby every mtime lost its nanoseconds. On XFS without `bigtime`, times after 2038 changed. With such a disk under the primary, the standby stored the time that the primary's kernel had truncated.

## Cause

A catch-up compared only the types of the file systems, and each replica's kernel truncated a time by its own limits.

## Fix

A standby with 128-byte inodes is refused unless the primary has them too.

A standby says at its Join whether its XFS lacks `bigtime`. The primary then truncates a time to the more limited of the two disks before it logs it, so `utimensat` does what it would do on that disk. A catch-up that meets a later mtime, from before the Join, fails and gives both remedies. That is the cost: such a pair has one copy until the operator acts.

Refusing every XFS without `bigtime` lost. It was the default until xfsprogs 5.15, so existing pairs would have been left on one copy for times that they do not have.

## Test

`TestStandbyWithoutNanosecondsIsRefused` and the tests in timerange_test.go, in internal/mirror/replica, and `standby_truncates_mtimes.py`.
