# stops-5: in an XFS project that is over its limit, `unlink` gives `ENOSPC`

State: open

## Found by

The stop tester. The first release has it too.

## Symptom

A project has the tree and its state directory, and its grace period has ended. Of 30 unlinks of open files, 24 give `ENOSPC`. While the other six files stay open, so does the unlink of the closed file that exceeds the limit.

## Cause

The project refuses the block that the orphan directory needs for a seventh hidden link. `AddName` then gives up the 16 MiB reserve, which does not help if the excess is larger. The fix of [backups-2](backups-2.md) exempts only redo's link.

## Attempts

None in code. `liveExecution.linkOrphan` could use `retryWithReserve`, as redo does. But then any user's unlink would suspend the quotas of the whole file system, and hold back the allocating calls of all its volumes.

## Test

`project_quota_fails_unlink.py`, an expected failure on Linux 6.12.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | error or delay | An XFS project that includes the state directory is over its limit, and several unlinked files are open | `unlink` gives `ENOSPC` | Keep the state directory out of the project |
