# transfers-6: an upgrade fails `IOSQE_ASYNC` reads with EAGAIN

State: fixed

## Found by

The tester of large transfers. It was never released.

## Symptom

A read with `IOSQE_ASYNC` that reached the end of its file, or was above 1 MiB, gave `EAGAIN` on a blocking descriptor: 11 to 15 times in 10 upgrades with four readers.

## Cause

The handoff dropped the record of a nonblocking attempt that had got `EAGAIN`. The successor took the blocking attempt for the first, and `EAGAIN` is final there.

## Fix

The handoff carries these records, without their submissions. A read at the file position whose entry is reused meanwhile is refused.

## Test

`TestRingReadRetryAcrossHandoff` fails without the fix. `upgrade_fails_async_io_uring_read.py` passes.
