# journal-1: `RWF_APPEND` from a caller that is not decoded overwrites other appends

State: fixed

## Found by

A reading of the journal; the mount tester wrote the script.

## Symptom

185 of 400 acknowledged records of a 32-bit program, or of one on a coroutine stack, were overwritten.

## Cause

A WRITE request lacks the flags of `pwritev2`. The mount read them only from a 64-bit call with a high stack, and otherwise wrote at the kernel's cached size.

## Attempts

Transfers of 32-bit programs and low stacks are decoded, and those of io_uring and Linux AIO are found in the caller's memory ([asynchronous-io.md](../asynchronous-io.md)). The script keeps 400 of 400 records for both callers.

One case remains. If a program has reused the queue entry of a pending io_uring write, and the queue has another entry with the same data, the write takes that entry's flags. With no such entry it is executed only at the end of the file, or gives `EOPNOTSUPP`.

The kernel rules a fix out: `fuse_write_flags` omits `IOCB_APPEND`, and `io_submit_sqe` copies the entry. The case also needs another client's resize since this mount's last write. Refusing it would refuse every io_uring append to a shared log.

## Fix

The append flag comes from the request's [annotation](../request-annotation.md). Without one, io_uring writes are refused.

## Test

`TestAppendsOf32BitProcesses`, `TestAsynchronousIO` and `checkReusedEntryLendsNoFlag` in `test/conformance`, and `io_uring_write_takes_other_flags.py`, which failed before.
