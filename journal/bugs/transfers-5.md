# transfers-5: a large io_uring read that overlaps a completed one is short or has wrong data

State: fixed

## Found by

The tester of large transfers.

## Symptom

After a read of 1 MiB at offset 2 MiB, one of 4 MiB at offset 1 MiB returned 2 MiB. With `IOSQE_ASYNC`, a read at the end of the file repeated data.

## Cause

`admitRead` took a FUSE request for a later part only if it matched no entry, and completed entries stay in the queue. A later part that gets `EAGAIN` ends the read. It also leaves a retry, for which a later nonblocking attempt counts as blocking.

## Attempts

The first part now records the lowest end of its matches, and every request up to there is a later part. Beyond that, a possible later part that is served always expects another. This fixes both reported cases.

One case remains. The size of the read is uncertain: it has a vector, or its entry is overwritten, or the queue has a smaller entry with its offset. A later part also matches an entry with `IOSQE_ASYNC`, or the queue has one with `IOSQE_IO_DRAIN`. That part may be a new nonblocking attempt, so it still gets `EAGAIN`, and leaves the retry. A READ request has no data to compare, as a write has.

Not built: an unchanged queue with one pending request would prove a later part, but only at a queue depth of one.

## Fix

A read with an explicit offset never gets `EAGAIN`, since the request's [annotation](../request-annotation.md) shows the continuation of a short attempt.

## Test

`TestRingSplitReads` in `test/conformance`, and `overlapping_io_uring_reads_misplace_data.py`. Linux 6.12 loses the offset only with `O_DIRECT`. With that flag added to its opens there, `overlapping_async_reads_are_short.py` fails on 06d6d31 and passes with the fix.
