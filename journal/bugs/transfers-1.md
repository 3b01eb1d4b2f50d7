# transfers-1: an upgrade from the first release gives an io_uring read the full count with wrong data

State: fixed

A mount of 1c02a8f can no longer be upgraded in place to this version, which ends the remaining cases.

## Found by

The tester of large transfers. It was never released.

## Symptom

An 8 MiB read that spanned the upgrade returned its full count, with the blocks `01230123` for `01234567`.

## Cause

The first release serves the submitter's nonblocking attempt, so the next part comes from the submitter. The successor answered `EAGAIN`, and io_uring read the rest from the first offset.

## Attempts

For 10 s after that handoff, a submitter's request is served if it matches no submission and lies inside the range of one. That fixes the reported case.

A part that starts at the offset of another large read in the queue, even a completed one, still gets `EAGAIN`. Serving it too lost: it may be the first part of a new read, which would then repeat data at the end of its file. A read that spans the upgrade and crosses the end of its file still does that, as it does in the first release.

Not tried: telling pending entries from completed ones by the completion queue.

## Test

`TestNonblockingRingReadAfterHandoffByFirstRelease` fails without the change. `upgrade_misplaces_io_uring_read.py` passes, and `upgrade_misplaces_overlapping_read.py` is expected to fail.
