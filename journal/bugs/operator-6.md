# operator-6: status says ok while every call gives EIO

State: fixed

## Found by

The operator tester.

## Symptom

After an unmirrored volume's file system had shut down, `status` and `doctor` exited with 0.

## Cause

Calls failed before they reached the log, so the volume never stopped, and nothing else looked at the disk.

## Fix

`status`, `doctor` and `/readyz` now probe the file system with a call that needs no I/O, and with a flush if a call has got EIO, EROFS or EUCLEAN. `doctor` also reports a volume that has stopped. Stopping the volume lost: without a standby it would only turn each EIO into a timeout.

## Test

`TestStatusShowsAFailedDiskOfAnIdleVolume` in test/deploy.
