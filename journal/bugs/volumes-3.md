# volumes-3: A comparison of a busy XFS volume gives EIO

State: fixed

## Found by

The volumes tester.

## Symptom

About 1 of 15 runs of `volume compare` failed with "input/output error" on a healthy volume. It was never released.

## Cause

The comparison reads with `O_DIRECT` and without the file's lock. On XFS such a read gives `EIO` if it meets a delayed allocation.

## Fix

That range is read again through the page cache, after its clean pages are dropped, so a real error recurs. Treating the file as busy would have hidden one. The kernel still logs the collision.

## Test

`TestSummaryOfABusyFileHasNoError` in internal/mirror/replica, which failed in 4 of 5 runs without the fix, and `compare_gives_false_eio.py`.
