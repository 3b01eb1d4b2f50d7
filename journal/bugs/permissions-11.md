# permissions-11: EACCES for another user's FIFO or socket from io_uring and openat2

State: fixed

## Found by

The permissions tester.

## Symptom

`statx`, `unlinkat` and a read-only `openat2` are denied.

## Cause

The kernel opens special files without a request, so the lookup demands full access for a call that the mount cannot decode.

## Fix

The caller's kernel stack shows a call that opens nothing, such as `statx`, `unlinkat` or `renameat`, and these need no access. For an open without `O_PATH`, the flags come from the registers of a 32-bit program, or from the memory of `openat2` or io_uring. A program can forge that memory, so such an open needs read or write access in any case. With either it could reopen the FIFO anyway ([permissions-4](permissions-4.md)).

An io_uring open whose entry cannot be found still needs both; see [journal-24](journal-24.md).

## Test

`checkUndecodedCallsOnSpecialFiles` in test/conformance; `special_file_calls_falsely_denied.py`.
