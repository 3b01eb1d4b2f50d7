# writes-1: after a short large write and an upgrade, an identical write returns 0

State: fixed

## Found by

The write tester. The repair of [traces-6](traces-6.md) caused it; it was never released.

## Symptom

A 4 MiB `write` from a half readable buffer returns 2 MiB. After `nelfs upgrade`, the same call with a wholly readable buffer returned 0.

## Cause

The ended call's state stays, in case more of its buffer becomes readable. The handoff has no system call IDs, so the successor took a call with the same registers for its continuation.

## Fix

The predecessor drops that state if the thread has entered another system call. That missed a thread that makes no system call at all from its write until the handoff, which [handoffs-3](handoffs-3.md) covers.

## Test

`TestWriteAfterUpgradeDoesNotContinueAnEndedOne` in test/workstation, and `write_after_upgrade_returns_zero.py`.
