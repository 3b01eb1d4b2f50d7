# disks-5: on a full XFS disk, a failed `FALLOC_FL_ZERO_RANGE` zeroes data on the primary only

State: fixed

## Found by

The tester of the server's storage.

## Symptom

The call gave `ENOSPC`, and its range read as zeros. After a switch the old bytes were back.

## Cause

XFS frees the range, and then needs a reservation to allocate it again. The standby repeats only successes.

## Fix

The call gives `ENOSPC` at once if under 1 MiB is free. If it still fails halfway, or a punch of a reflinked file does, [disks-6](disks-6.md) keeps the replicas equal.

## Test

`failed_zero_range_splits_replicas.py`, which showed the bug in 3 of 3 runs before the fix.
