# paths-4: a large append from a registered buffer takes the pages that are now at its address

State: open

## Found by

A tester of the annotation, by reading. 06d6d31 gives the same result.

## Symptom

A program registers 2 MiB with io_uring, discards its own mapping's pages with `MADV_DONTNEED`, and appends the buffer with `IORING_OP_WRITE_FIXED`. ext4 gets the registered pages. The mount returns the full count, and the second MiB is zeros.

## Cause

An append must reach the server whole, so `startSplitWrite` reads it from the caller's address space. A ring keeps the pages that it pinned at the registration, and those need not be mapped any more. The mount compares only the first request's data with its copy. If that differs, the append gives `EOPNOTSUPP`; here it is zeros in both.

The later requests have the right data, so the mount could at least compare them with its copy, and report an error.

## Test

`registered_buffer_append_takes_new_pages.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | lost data | An append above 1 MiB comes from a registered buffer that the program has since discarded or mapped anew | `EOPNOTSUPP`; if the first MiB is equal in both, the rest has the new pages' bytes | Keep registered buffers mapped |
