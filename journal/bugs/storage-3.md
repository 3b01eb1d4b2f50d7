# storage-3: The call after the last close of an unlinked file gets ENOSPC

State: fixed

## Found by

The storage tester.

## Symptom

On a full disk, a write right after the close of a large unlinked file failed.

## Cause

The release reaches the server after `close` has returned. A call waited for space only within 300 ms of an unlink or release that the server had already seen.

## Fix

While any orphan exists, a call that finds the disk full waits until it is 300 ms old and the reaper has caught up, and then tries again. The time counts from the call's arrival, so the waits of calls that queue for one file no longer add up, which was the cause of storage-9.

Asking the holders instead would make a call wait for other clients under its locks. So a mount that takes over 300 ms to release a file is still too late. Cost: ENOSPC and EDQUOT take 300 ms while any unlinked file is open.

## Test

`TestWaitForSpaceCoversAReleaseThatFollowsTheCall` and `TestWaitsOfQueuedCallsDoNotAddUp` in internal/storage/orphan.
