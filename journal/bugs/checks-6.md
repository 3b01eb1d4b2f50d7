# checks-6: a mount of a deleted snapshot times out

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

With the source `nelfs:/.snapshots/VOLUME/NAME`, each call after the deletion gives `ETIMEDOUT` after 25 s. The guide promises `ENOTCONN`.

## Cause

`updateSnapshots` aborts a deleted snapshot only on a mount of the whole namespace.

## Fix

Every mount ends the snapshots that have left the map, whatever its source.

## Test

`mount_of_deleted_snapshot_times_out.py`.
