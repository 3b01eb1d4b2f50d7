# core-2: a read returned bytes that a crash then removed

State: fixed

## Found by

The core tester, in unreleased code.

## Symptom

One process appends, and another on the same mount reads the record. The server and the mount are killed within 10 ms, and the file lacks the record.

## Cause

A read from the writer's client skipped the flush, since that client would replay the write. But it does so only if it survives, and its reader may have acted on the bytes elsewhere.

## Fix

Every read flushes the file's deferred writes first, as in the release. A read after a write on one mount costs a flush again.

## Test

`TestDeferredWriteIsFlushedForEveryReader` in `test/crash`, and `read_shows_bytes_that_are_lost.py`.
