# limits-6: One file at a limit makes every catch-up fail

State: fixed

## Found by

The limits tester. The mirror tester found two of the cases (mirror-10, mirror-11).

## Symptom

The volume stayed on one copy.

## Cause

- On XFS, `listxattr` gives E2BIG for over 64 KiB of names.
- On ext4, attributes that fill the inode and its block did not fit in Go's map order.
- At ext4's 65,000 links, the copy added a new name before it removed the old one.

## Fix

- The copy lists such a file with `XFS_IOC_ATTRLIST_BY_HANDLE`.
- It sets attributes in the source's order, which has those in the inode first. After ENOSPC it removes all and sets them again.
- A name that gives EMLINK waits for the next round.

## Test

`TestCatchUpCopiesXattrsAtTheLimits` and `TestCatchUpRenamesAFileAtTheLinkLimit` in `internal/mirror/replica`.
