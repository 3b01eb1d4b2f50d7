# handoffs-2: an upgrade ends an io_uring read above 1 MiB with a short count

State: fixed

## Found by

The tester of clients and in-place upgrades. It was never released.

## Symptom

15 reads of 16 MiB in the middle of a file returned 1 to 13 MiB, in 10 upgrades with three readers.

## Cause

A later request of a split read matches no submission, and is admitted only by its entry in `ringState.retries`. A handoff dropped those, so the request got `EAGAIN`, which ends the read.

## Fix

The handoff carries these entries. The first release has none, so for 10 s after a handoff from it, a worker's unmatched request on an inherited handle counts as a later part. That release admitted every request. A read that a page fault delays for longer across that one upgrade is still short.

## Test

`TestSplitRingReadAcrossHandoffs` fails without either part. `upgrade_shortens_io_uring_read.py` passes.
