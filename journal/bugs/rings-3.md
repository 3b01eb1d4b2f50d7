# rings-3: an overlapping io_uring read above 1 MiB is short in the middle of a file

State: open

## Found by

The tester of io_uring.

## Symptom

With `IOSQE_ASYNC`, a `readv` of 3 MiB at offset 0 returns 1 MiB after one of 1 MiB at offset 1 MiB. The returned data is right. Random sequences also show it without that flag, if the queue has a completed `readv` at offset −1. The first release is correct.

## Cause

It is a wider form of [transfers-5](transfers-5.md). `findMinimumReadEnd` uses the shortest match, and the size of a vector is unknown. The later part is then uncertain, matches a completed entry, and gets `EAGAIN`.

## Attempts

None beyond those of transfers-5.

## Test

`overlapping_async_io_uring_read_is_short.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | lost data | On some kernels, an io_uring read above 1 MiB has a vector and overlaps an earlier one | A short count in the middle of the file | Reads of at most 1 MiB |
