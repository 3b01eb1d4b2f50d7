# callers-5: two clients rename one file through io_uring, and both succeed

State: fixed

## Found by

The tester of the mount's callers.

## Symptom

Both succeeded for about 40% of 300 files. The release has the bug too.

## Cause

If both lookups find one file, `vfs_rename` returns without a request. The mount prevented that only for a system call that it could decode.

## Fix

The kernel stack identifies the other renames, of io_uring and of 32-bit programs. Their state outlives the call, so a lookup is compared only with the previous one.

## Test

`TestRingRename` in `test/conformance`, and `io_uring_rename_succeeds_twice.py`.
