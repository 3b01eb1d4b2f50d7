# transfers-8: a completed `RWF_APPEND` entry fails a later io_uring write

State: open

## Found by

The tester of large transfers.

## Symptom

After an append of 100 bytes, a write of 100 other bytes at offset 0 gave `EOPNOTSUPP`. The first release is correct.

## Cause

An append's entry matches every offset, completed or not. `admitWrite` refused matches with different flags without trying to tell them apart.

## Attempts

`dropDisprovedMatches` now removes the appends if the offset cannot be the file's size, and each entry whose buffer has other data. That fixes the reported case.

A write at the end of the file is still refused if both kinds of entry remain: they have its data, or vectors, which the program may have reused. Nothing is written then.

## Test

`checkRingWriteBesideCompletedAppend` in `test/conformance`, and `completed_append_fails_io_uring_write.py`. `completed_append_fails_equal_write.py` shows the remaining case, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | error or delay | An io_uring queue has an append and a write at or across the offset where the file ends, completed or not, with the same data or with vectors | `EOPNOTSUPP`, `EIO` with `O_DIRECT`, or a short count; a large append can be seen in part | Separate rings |
| io_uring | error or delay | An io_uring queue has two appends above 1 MiB from one buffer, completed or not, with different sizes or with vectors | `EOPNOTSUPP` can result | Appends of less than 1 MiB, or separate rings |
