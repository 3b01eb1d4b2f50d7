# client-3: acknowledged appends become zeros beside a shared mapping on another client

State: fixed

## Found by

The client tester.

## Symptom

One client appended records. Another stored to the last record through a mapping, beside `fchmod` or `utime`. Records that had been synced were zeros for good: 2,331 of 11,477 in 25 s.

## Cause

A READ can return another client's append before the refresh has raised `i_size`, so a page has real data beyond it. The kernel zeroes such data in place, and a later writeback stored the zeros:

| Function | Zeroes |
|---|---|
| `fuse_do_setattr`, `fuse_file_fallocate` | From the old size to the new one, since "fuse: zero the partial EOF page when extending a file" |
| `iomap_writeback_handle_eof` | Beyond `i_size`, at every writeback of the last page |
| `truncate_pagecache` | Beyond the size of any reply that changes `i_size` |

## Fix

- A notification raises the size before a SETATTR, a LINK or the mount's own lookup is answered. An ordinary lookup that might change the size of an open file with pages is discarded.
- Nothing raises the size until the kernel has applied a SETATTR or LINK.
- Data that a READ returns beyond the known size counts as padding, so its page is dropped before the size rises. A READ that overlaps the notification waits until that has taken effect.

The first guess was `truncate_pagecache` alone, and the second item by itself changed little (1,884 of 8,019). With the first item, one record in a few thousand remained, and more beside `fsync`. Treating the data as padding did not end that (8 of 2,828 beside `close`): the READ is already in flight when the size is announced. With the wait, none of 15,025 records was damaged.

The waits end after 2 and 10 s, in case a thread is not scheduled at all. Without kernel stacks they end after 100 and 200 ms. The cost is one more drop of the last page for each growth that a READ overtakes.

## Test

`TestRemoteAppendInDirtyPageIsNotZeroed` failed for `fchmod`, `fsync` and `ftruncate` without the fix. The overlap of a READ and the notification is covered only by the script, with `fdatasync` and `close` as further variants.
