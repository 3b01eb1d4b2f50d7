# transfers-8: a completed `RWF_APPEND` entry fails a later io_uring write

State: fixed

## Found by

The tester of large transfers.

## Symptom

After an append of 100 bytes, a write of 100 other bytes at offset 0 gave `EOPNOTSUPP`. The first release is correct.

## Cause

An append's entry matches every offset, completed or not. `admitWrite` refused matches with different flags without trying to tell them apart.

## Attempts

`dropDisprovedMatches` now removes the appends if the offset cannot be the file's size, and each entry whose buffer has other data. That fixes the reported case.

A write at the end of the file is still refused if both kinds of entry remain: they have its data, or vectors, which the program may have reused. Nothing is written then.

## Fix

The append flag and the buffer come from the request's [annotation](../request-annotation.md), so no other entry matters.

## Test

`checkRingWriteBesideCompletedAppend` in `test/conformance`, `completed_append_fails_io_uring_write.py`, and `completed_append_fails_equal_write.py`, which failed before.
