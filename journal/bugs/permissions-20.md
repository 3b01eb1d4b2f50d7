# permissions-20: a failed remount leaves some volumes read-only

State: fixed

## Found by

The permissions tester.

## Symptom

`remount,ro` fails with EBUSY on the second volume, and creates on the first give EROFS.

## Cause

The loop returned at the first error.

## Fix

It restores the earlier volumes' flags. They are read-only for the moment in between.

## Test

`TestFailedRemountChangesNoVolume` in `test/workstation`, and `failed_remount_leaves_volumes_read_only.py`.
