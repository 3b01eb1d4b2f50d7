# limits-14: Three differences at ext4's limits

State: open

## Found by

The limits tester.

## Symptom

A failed `fallocate` freed an earlier preallocation. A write across the largest file size gave EFBIG instead of a short count. `lseek` beyond that size succeeds, where ext4 gives EINVAL.

## Cause

The first two came from the `ftruncate` that undoes a failed extension. For the third, `fuse_file_llseek` (fs/fuse/file.c) answers `SEEK_SET` and `SEEK_CUR` without a request, against a limit that `fuse_sb_defaults` fixes at `MAX_LFS_FILESIZE`.

## Attempts

The first two are fixed. A file with preallocated blocks gets the missing ones first, so that a full disk leaves nothing to undo, and a write that meets the size limit keeps its part. No mount can change the third; a write at such an offset gives EFBIG.

## Test

`TestFailedCallsKeepPreallocation` and `TestWriteAcrossTheSizeLimitIsShort` in test/diskfault. `size_limit_results_differ.py` shows the `lseek`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | error or delay | `lseek` beyond the largest file size | It succeeds, where ext4 gives `EINVAL` | |
