# rings-5: an upgrade from the first release misplaces an io_uring read that overlaps completed reads

State: fixed

A mount of 1c02a8f can no longer be upgraded in place to this version, which ends the remaining cases.

## Found by

The tester of io_uring.

## Symptom

A read of 4 MiB that spans the upgrade has the full count, with the blocks `0101` for `0123`. It need not reach the end of the file. With `IOSQE_ASYNC` the count can be short.

## Cause

It is the remaining case of [transfers-1](transfers-1.md). A completed read that starts at the later part's offset matches, so `continuesUntrackedAttempt` is false. The part gets `EAGAIN`, and io_uring fills the rest from the first offset.

## Attempts

None beyond those of transfers-1.

## Test

`upgrade_misplaces_overlapping_io_uring_read.py` is expected to fail.
