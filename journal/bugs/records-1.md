# records-1: an io_uring append at offset −1 leaves the position at its start

State: open

## Found by

The tester who checked recorded results.

## Symptom

With a completed append of the same size in the queue, the append succeeded without advancing the position, so the next `write` overwrote it.

## Cause

The mount discarded the real entry because the request's offset was not the position. An append's offset is the file's size.

## Attempts

The loss is now an explicit error: that filter skips appends. Two such entries now give `EOPNOTSUPP`, as other ambiguous requests do. An append whose entry has been overwritten can still leave the position at its start: see [13-1](13-1.md).

## Test

`checkRingAppendBesideCompletedAppend` in `test/conformance`. `io_uring_append_keeps_position.py` is expected to fail with that error.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | lost data | On some kernels, the entry of a pending io_uring append at offset −1 is reused | The file position stays at its start, where the next `write` lands | Open with `O_APPEND` |
