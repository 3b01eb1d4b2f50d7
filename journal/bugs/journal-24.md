# journal-24: fs.protected_regular and protected_fifos miss some opens

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

They do not apply to io_uring or 32-bit programs.

## Cause

The mount applies them, and cannot decode those calls.

## Attempts

Fixed for 32-bit programs, whose `open`, `openat` and `creat` the mount now decodes, and for an io_uring open whose queue entry still exists and names the file.

An entry or path that the program has reused, or a final symlink, leaves the flags unknown: `fuse_send_open` removes `O_CREAT`, and the lookup's stack is the same without it. Refusing all such opens would deny plain reads of other users' files in sticky directories. For another user's FIFO such an open needs both read and write permission.

## Fix

The flags of an io_uring open come from the request's [annotation](../request-annotation.md). Without one, the open is refused.

## Test

`TestProtectedFilesOf32BitProgram` and `TestProtectedFilesOfIOURing` in internal/mount/fusefs, and `io_uring_open_skips_protected_regular.py`, which failed before.
