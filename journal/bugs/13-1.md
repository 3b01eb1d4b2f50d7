# 13-1: io_uring writes at the file position overwrite each other

State: open

## Found by

A review of the first release.

## Symptom

Two writes at offset −1 left `456` in place of `123456`, and a read beyond the end repeated the data.

## Cause

On some kernels `fuse_direct_IO` advances a copy of the offset, and never that of the request. `kiocb_done` stores that as the position, after the reply. Debian's 7.2.13 and 7.3.11 still have this code.

## Attempts

The first change refused every such request with `EOPNOTSUPP`, which broke libuv 1.46. Now the mount serves it, and corrects the position while it holds the file's `f_pos_lock`. The script gives a local disk's results. [asynchronous-io.md](../asynchronous-io.md#correcting-the-position) has the options that lost, and the cost.

What remains:

- A registered file has no descriptor, and still gives `EOPNOTSUPP`. An overwritten queue entry no longer matters, since [each request has an annotation](../request-annotation.md).
- An empty request sends nothing to the mount, and can store the stale position again. A transfer there gives `EIO`, even after a real seek back, which `checkSeekBackAfterRingWriteFails` asserts.
- `sendfile`, `splice` and `copy_file_range` can start with the stale position, and then give `EINVAL`: see [callers-1](callers-1.md).

## Test

`TestRingFilePosition`, `TestAsynchronousIO` and `TestAsynchronousDirectIO` in `test/conformance`. `checkRegisteredFileAtPositionIsRefused` asserts the refusal. `io_uring_reused_append_keeps_position.py` passes since then.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | error or delay | On some kernels, io_uring reads or writes at offset −1 on a registered, closed or mapped file, or below a stacked file system | `EOPNOTSUPP` | Explicit offsets, or `UV_USE_IO_URING=0` |
| io_uring | error or delay | On some kernels, an io_uring request at offset −1 is followed by a seek back to its start, an empty request, `sendfile`, `splice` or `copy_file_range` | `EIO` or `EINVAL`; rarely, `lseek` or the source of a `sendfile` uses the old position | Explicit offsets, or `UV_USE_IO_URING=0` |
