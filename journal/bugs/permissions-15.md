# permissions-15: copy_file_range on a sync mount is not durable

State: fixed

## Found by

The permissions tester.

## Symptom

With the mount option `sync`, a crash lost data that `copy_file_range` had acknowledged.

## Cause

The kernel adds `O_DSYNC` only to WRITE requests, so the copy was deferred.

## Fix

Every `copy_file_range` ends with a flush, which the later `close` then does not need. Reading the mount's flags lost: `mount -o remount` can change them without the mount process.

## Test

`TestCopyFileRangeFlushesBeforeItReturns` in test/flushcount.
