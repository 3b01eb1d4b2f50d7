# rings-4: an upgrade rarely fails an io_uring append beside another client's appends

State: fixed

## Found by

The tester of io_uring.

## Symptom

Just after a handoff between two current mounts, a few appends give `EOPNOTSUPP` ("resembles an append but has another offset"). It showed in 2 of 7 runs of 20 to 100 upgrades. A stress test found no lost data. The first release has no such check.

## Cause

Not established. `mayBeAppendOffset` is false for the kernel's offset, so the range that the handoff carries seems to lack a size that the kernel has.

## Attempts

None.

## Fix

The check that gave this error is deleted: the append flag comes from the request's [annotation](../request-annotation.md). Why the range was wrong was never established.

## Test

`upgrade_refuses_io_uring_append.py` passes. It is a race, which did not show in the one run before the fix either.
