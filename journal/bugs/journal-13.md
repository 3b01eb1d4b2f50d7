# journal-13: an open with `O_TRUNC` that races with a write leaves the cached size at zero

State: open

## Found by

A reading of the journal; the mount tester wrote the script.

## Symptom

After both calls had returned, `sendfile` disagreed with `pread` in 75 of 200 races on one mount, until the next `stat`.

## Cause

At the end of such an open, `fuse_do_setattr` zeroes `i_size` under the inode lock and sends no request. A write that took the lock first, and followed the truncation on the server, is hidden.

## Attempts

If the file has another writer on this mount, the mount refreshes the size as soon as the opener enters another system call, or after 200 ms. A close of that descriptor, or a read that returns data, confirms it before it returns. The script then gave 0 of 200.

The size is still wrong from the end of the open until that refresh. The write cannot wait for the open, since it holds the lock that the open needs. Giving up `FUSE_ATOMIC_O_TRUNC` would end it, but changes every truncating open and cannot be changed in an upgrade in place; it was not tried.

## Test

`TestAppendDuringTruncatingOpenReachesCachedSize` failed before that change.

`truncating_open_hides_racing_write.py` keeps the descriptor open, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | A write races with `O_TRUNC` on the same mount | `sendfile`, `FIONREAD`, page faults and append offsets use a wrong size for 200 ms | `fstat` first, or a lock |
