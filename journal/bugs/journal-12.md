# journal-12: a split append from a caller that is not decoded interleaves

State: fixed

## Found by

A reading of the journal; the mount tester wrote the script.

## Symptom

399 of 400 `writev` records of a program on a coroutine stack interleaved, and all 400 of a 32-bit program.

## Cause

The mount could not find the whole buffer, so it sent each fragment as an append of its own.

## Fix

Those calls, and the submissions of io_uring and Linux AIO, are decoded. A split append whose buffer cannot be read gives `EOPNOTSUPP` without any effect. The script keeps 400 of 400 records for both callers.

## Test

`TestAppendsOf32BitProcesses` and `TestAsynchronousIO` in `test/conformance`.
