# 13-1: io_uring writes at the file position overwrite each other

State: open

## Found by

A review of the first release.

## Symptom

Two writes at offset −1 left `456` in place of `123456`, and a read beyond the end repeated the data.

## Cause

On some kernels `fuse_direct_IO` advances a copy of the offset, and never that of the request. io_uring stores the position after the reply, so the mount cannot set it.

## Attempts

The loss is now an explicit error. The mount probes the kernel, and on an affected one answers a request at the file position with `EOPNOTSUPP`, on which libuv 1.48 falls back. Reads with an explicit offset give the right data. The script's two writes give `EOPNOTSUPP`, and its read is right. [asynchronous-io.md](../asynchronous-io.md) has the options that lost.

## Test

`TestAsynchronousIO` and `TestAsynchronousDirectIO` in `test/conformance`.
