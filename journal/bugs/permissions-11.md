# permissions-11: EACCES for another user's FIFO or socket from io_uring and openat2

State: open

## Found by

The permissions tester.

## Symptom

`statx`, `unlinkat` and a read-only `openat2` are denied.

## Cause

The kernel opens special files without a request, so the lookup demands full access for a call that the mount cannot decode.

## Attempts

None yet: there was no time.

## Test

`special_file_calls_falsely_denied.py`, which is expected to fail.
