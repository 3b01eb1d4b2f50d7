# queues-3: beside another client's append, an io_uring append fails after a longer write of its data

State: fixed

## Found by

The tester of the fix of [rings-1](rings-1.md).

## Symptom

The append gave `EOPNOTSUPP`, or `EIO` with `O_DIRECT`. Nothing was lost in 187 races.

## Cause

It may be a later part of the completed write, so it is executed only at the end of the file, which the other client has moved. This is the error that replaces the loss of rings-1.

## Attempts

None; there was no time.

## Fix

The append flag and the first offset come from the request's [annotation](../request-annotation.md), so no write is conditional on the size.

## Test

`io_uring_append_fails_after_longer_write.py`, which failed before.
