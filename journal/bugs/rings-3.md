# rings-3: an overlapping io_uring read above 1 MiB is short in the middle of a file

State: fixed

## Found by

The tester of io_uring.

## Symptom

With `IOSQE_ASYNC`, a `readv` of 3 MiB at offset 0 returns 1 MiB after one of 1 MiB at offset 1 MiB. The returned data is right. Random sequences also show it without that flag, if the queue has a completed `readv` at offset −1. The first release is correct.

## Cause

It is a wider form of [transfers-5](transfers-5.md). `findMinimumReadEnd` uses the shortest match, and the size of a vector is unknown. The later part is then uncertain, matches a completed entry, and gets `EAGAIN`.

## Attempts

None beyond those of transfers-5.

## Fix

A read with an explicit offset never gets `EAGAIN`, since the request's [annotation](../request-annotation.md) shows the continuation of a short attempt.

## Test

Linux 6.12 loses the offset only with `O_DIRECT`. With that flag added to its opens there, `overlapping_async_io_uring_read_is_short.py` fails on 06d6d31 and passes with the fix.
