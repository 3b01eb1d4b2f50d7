# mounts-2: an extension that follows a truncation returns while another mount has the old size

State: open

## Found by

The tester of the fixes of mounts.

## Symptom

Two mounts stored to a shared mapping, and one shrank the file and extended it at once. In 3 of 14 and 3 of 93 rounds the extension took 2 s, after which the other mount's `FIONREAD` and `sendfile` used the lower size for up to 0.2 s.

## Cause

The other mount's refresh for the lower size is in `truncate_pagecache`, behind a READ that waits for the resizing client's writeback. That client's kernel holds writeback during its next `ftruncate` (`fuse_set_nowrite`), which waits for the next refresh. That refresh may not raise the size yet ([caches-1](caches-1.md)), and is acknowledged after its timeout.

## Attempts

None was built: there was no time. Raising the size at once would bring back the loss of caches-1. The next thing to try is to fail the extension when a refresh gives up.

## Test

`extension_after_truncation_keeps_old_size.py` is expected to fail.
