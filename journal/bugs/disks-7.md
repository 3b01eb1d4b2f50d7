# disks-7: A quota on the standby blocks every catch-up

State: fixed

## Found by

The disks tester.

## Symptom

With the same XFS quota on both servers and one user above the limit, each catch-up ended with `EDQUOT`, and the volume stayed on one copy.

## Cause

XFS exempts not even root from a quota. Redo repeated a refused step with the limits turned off, but the copy and the writer of payloads did not.

## Fix

Both now do. The limits of that file system are off for one local step at a time, never while the copy waits for the network.

## Test

`TestStandbyIgnoresItsQuotas` in internal/mirror/replica, which needs a kernel with `CONFIG_XFS_QUOTA`, and `quota_blocks_catch_up.py`.
