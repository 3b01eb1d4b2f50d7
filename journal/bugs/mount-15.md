# mount-15: small differences from a local disk

State: open

## Found by

The mount tester.

## Symptom

`F_GETLK` and `F_OFD_GETLK` results, unaligned `O_DIRECT`, `lseek` beyond the maximum size, the mtime of mapped stores, and names in `/proc/self/fd`.

## Cause

Each has its own; the script names them.

## Attempts

`F_OFD_GETLK` with `F_UNLCK` now returns the description's own lock. The deletion event is [realwork-16](realwork-16.md). The others remain:

| Difference | Reason |
|---|---|
| `F_GETLK` gives a PID for an OFD lock, and not −1 | `convert_fuse_file_lock` maps a reply's PID through `find_pid_ns`, which cannot give −1. |
| `lseek` beyond the server's largest size succeeds | `fuse_sb_defaults` sets `s_maxbytes` to the maximum, and `SEEK_SET` sends no request. |
| A mapped store leaves the mtime until its writeback | `fuse_page_mkwrite` sends no request. |
| `/proc/self/fd` keeps a name that another client has changed | `d_path` sends no request, and the server reports only the moves of directories. |
| Unaligned `O_DIRECT` succeeds | The mount could refuse it, but programs that work with the release would then fail. |

## Test

`small_call_differences.py`, which is expected to fail. `checkQueryOfOwnDescriptionLock` in `test/conformance` covers the fixed query.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | error or delay | A write by root to another user's descriptor, `F_GETLK`, unaligned `O_DIRECT`, `epoll`, `pathconf` | [Small differences](../../docs/reference/local-disk-differences.md) | |
