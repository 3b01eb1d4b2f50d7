# transfers-9: the append after a short io_uring append gives `EAGAIN`

State: fixed

## Found by

The tester of large transfers.

## Symptom

The end of a large append's buffer was unreadable, so its count was short. The next append gave `EAGAIN` and wrote nothing. The first release is correct.

## Cause

`startSplitWrite` kept the state of a shortened write until the system call's ID changed. An io_uring worker has one ID for all its work, so the next append was taken for the rest, whose share of the count was zero.

## Fix

The state of an asynchronous write ends with the bytes that were readable, as for a thread without an ID.

## Test

`checkRingAppendAfterShortAppend` in `test/conformance`, and `short_io_uring_append_fails_next_append.py`.
