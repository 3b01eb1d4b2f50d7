# callers-3: a short io_uring write blocks its descriptor for 10 s

State: fixed

## Found by

The tester of the mount's callers.

## Symptom

After a write at offset −1 that the kernel had shortened, `lseek` waited for 10 s. The file could also exceed `RLIMIT_FSIZE`.

## Cause

io_uring stores no position after a short write, and the mount waited for one. It checked the limit only for the first part of a write that it had moved.

## Fix

The wait also ends when the thread's kernel stack has left the request. Each moved part is shortened to the limit.

## Test

`checkRingWriteWithUnreadablePage` in `test/conformance`, and `short_io_uring_write_blocks_descriptor.py`.
