# queues-2: an io_uring write is short if its second MiB equals a completed append

State: open

## Found by

The tester of the fix of [rings-1](rings-1.md).

## Symptom

A write of 2 MiB in the middle of a file returned 1 MiB. The count was true. The first release does not have it.

## Cause

From reading: the second part is uncertain and starts the completed append, so it keeps its matches. `dropDisprovedMatches` disproves all of them and therefore keeps all, and their mixed flags refuse the part.

## Attempts

None; there was no time.

## Test

`completed_append_shortens_io_uring_write.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | lost data | A later MiB of an io_uring write has the data of an append in its queue, and the offset of another write, even completed ones | A short count in the middle of the file | Writes of at most 1 MiB, or separate rings |
