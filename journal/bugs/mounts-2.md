# mounts-2: an extension that follows a truncation returns while another mount has the old size

State: open

## Found by

The tester of the fixes of mounts.

## Symptom

Two mounts stored to a shared mapping, and one shrank the file and extended it at once. In 3 of 14 and 3 of 93 rounds the extension took 2 s, after which the other mount's `FIONREAD` and `sendfile` used the lower size for up to 0.2 s.

## Cause

The other mount's refresh for the lower size is in `truncate_pagecache`, behind a READ that waits for the resizing client's writeback. That client's kernel holds writeback during its next `ftruncate` (`fuse_set_nowrite`), which waits for the next refresh. That refresh may not raise the size yet ([caches-1](caches-1.md)), and is acknowledged after its timeout.

## Attempts

Raising the size at once would bring back the loss of caches-1. Failing the extension when a refresh gives up would give errors in plain use, for a change that has been applied. Neither was built.

A prototype failed each READ of several pages that kept the refresh in `truncate_pagecache`, and let its claim go on in the background. The kernel ignores a readahead's error, and reads the one page that it needs again. The script then had no failure in 899 rounds, against 3 in 413.

It was discarded, since the cycle remains if that one page is the file's new last page: with a mapping of 4,096 bytes and a lower size of 4,000, 1 of 1,050 rounds failed. `truncate_inode_pages_range` must lock that page, and failing its READ would give `SIGBUS`. The prototype also had a race: a drop could skip the READ's pages between the end of the claim and the READ's removal from `pageCache.waiting`.

[mounts-4](mounts-4.md) is a similar cycle.

## Test

`extension_after_truncation_keeps_old_size.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | A client shrinks a file and extends it at once, while it and another store to mappings of it | The extension takes 2 s, and the other client then has the lower size for 200 ms | `fstat` first |
