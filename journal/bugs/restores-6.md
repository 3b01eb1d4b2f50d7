# restores-6: users of another volume exceed their hard quota during a catch-up

State: open

The reported case is fixed. The known issue below remains.

## Found by

The tester of restores. It was never released.

## Symptom

A server copied the files of a user above the limit to its XFS disk. Meanwhile another user's file, on another volume of that disk, grew to 1.75 MiB with a hard limit of 1 MiB.

## Cause

XFS exempts nobody, so a redo, replay, undo or copy that a quota refuses is repeated with the file system's limits off. Only that volume's calls waited meanwhile.

## Fix

Each file system has a lock in the server. Allocating calls of all its volumes share it, and a suspension takes it exclusively. So they wait for each step that a quota has refused; without enforced quotas nothing takes it exclusively.

A redo makes its hidden link outside the suspension. That link may borrow the reserve, whose lock comes first; by reading, a standby could otherwise deadlock with its own background undo task. No test shows that deadlock.

The lock does not cover other processes on the server. After a kill during a suspension, the limits stay off until that volume's next recovery begins.

## Test

`TestRedoLeavesTheQuotasOfAnotherVolumeEnforced` in test/diskfault needs a kernel with XFS quotas. On Linux 6.12 it failed before the fix and passed with it. `quota_suspension_reaches_other_volume.py` runs on 6.1.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | wrong access | A server is killed while its recovery or catch-up has XFS quotas suspended, or a program on the server writes meanwhile | Users of that disk can exceed their quota until that volume's next recovery | Restart the server |
