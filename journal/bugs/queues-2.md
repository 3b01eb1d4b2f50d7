# queues-2: an io_uring write is short if its second MiB equals a completed append

State: fixed

## Found by

The tester of the fix of [rings-1](rings-1.md).

## Symptom

A write of 2 MiB in the middle of a file returned 1 MiB. The count was true. The first release does not have it.

## Cause

From reading: the second part is uncertain and starts the completed append, so it keeps its matches. `dropDisprovedMatches` disproves all of them and therefore keeps all, and their mixed flags refuse the part.

## Attempts

None; there was no time.

## Fix

The append flag and the first offset come from the request's [annotation](../request-annotation.md), so no other entry matters.

## Test

`completed_append_shortens_io_uring_write.py`, which failed before.
