# callers-1: sendfile, splice and copy_file_range overwrite a completed io_uring write

State: fixed

## Found by

The tester of the mount's callers.

## Symptom

After an io_uring write at offset −1, such a call with the file position overwrote it in 90% of runs. After a read it repeated the data.

## Cause

The correction of [13-1](13-1.md) holds `f_pos_lock`, which these calls do not take. Before it, the io_uring request was refused.

## Fix

A request of such a call gives `EINVAL`, on which programs fall back, if it has the stale offset. A read into the page cache does not show its offset, so it is refused until the position has moved, and a readable file with pages gets `EOPNOTSUPP` from io_uring as before. `splice` stores its position even after an error or without a request, and that looks like a seek back. So on a writable file every transfer at the stale position gives `EIO`, also after a real seek. Sampling the threads for a `splice` lost, because a running thread shows no stack.

No write can use the stale position now. A `sendfile` could still read from it, if another open cached that page between the mount's last check and the call. That was not seen.

## Test

`checkCopyAfterRingWriteOverwritesNothing` and `checkCopyAfterRingReadRepeatsNothing` in `test/conformance`, and `sendfile_overwrites_io_uring_write.py`.
