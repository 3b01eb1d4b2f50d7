# 13-7: killing a mount with its watchdog blocks programs for ever

State: fixed

## Found by

The first review of the release.

## Symptom

After SIGKILL for both, programs and the next mount stayed blocked.

## Cause

A thread of the mount was inside a call on its own mount, and kept the connection open.

## Fix

See [killed-mount.md](../killed-mount.md). The fix caused [upgrade-5](upgrade-5.md).

## Test

`TestMountKilledWithWatchdogDuringOwnCallLeavesNoCallerHanging`, and `killed_mount_group.py`.
