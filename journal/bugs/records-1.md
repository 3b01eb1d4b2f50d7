# records-1: an io_uring append at offset −1 leaves the position at its start

State: fixed

## Found by

The tester who checked recorded results.

## Symptom

With a completed append of the same size in the queue, the append succeeded without advancing the position, so the next `write` overwrote it.

## Cause

The mount discarded the real entry because the request's offset was not the position. An append's offset is the file's size.

## Attempts

The loss is now an explicit error: that filter skips appends. Two such entries now give `EOPNOTSUPP`, as other ambiguous requests do. An append whose entry has been overwritten can still leave the position at its start: see [13-1](13-1.md).

## Fix

Whether a request is at the file position comes from the request's [annotation](../request-annotation.md).

## Test

`checkRingAppendBesideCompletedAppend` in `test/conformance`. Linux 6.12 loses the offset only with `O_DIRECT`. With that flag added to its opens there, `io_uring_append_keeps_position.py` fails on 06d6d31 and passes with the fix.
