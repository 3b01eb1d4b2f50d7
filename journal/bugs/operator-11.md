# operator-11: A restored volume is not mounted again after a bind mount

State: fixed

## Found by

The operator tester.

## Symptom

If a bind mount existed during `volume remove` and `volume add`, the path gave ENOENT until the mount was restarted.

## Cause

The connection outlived its unmounting and still counted as mounted. Its later end was taken for somebody else's unmount.

## Fix

The namespace marks a volume that it has removed, across upgrades too. Such a volume is in the way of no other, and its end is expected.

## Test

`TestRestoredVolumeIsMountedBesideABindMount` in test/deploy.
