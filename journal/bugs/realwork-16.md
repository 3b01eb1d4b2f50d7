# realwork-16: inotify misses the deletion of a file that was just linked

State: fixed

## Found by

The tester of real programs.

## Symptom

No `IN_DELETE_SELF` arrives within 25 s of the `link`.

## Cause

The mount reports one more link to the kernel for that time, so that a racing `link` reaches the server.

## Fix

The extra link ends with the last `link` of that file. A lookup also asks the BPF map whether a thread has left a refused `link` or a removal, since such a thread may make no further request. A mount without [that program](../../docs/design/mount.md#whole-path-forwarding) still misses the event for 25 s after another thread's refused `link`, and for 200 ms after the removal of another name.

## Test

`checkDeletionAfterLinkIsReported` and `checkDeletionAfterOtherThreadsCallsIsReported` in `test/conformance`, and `inotify_misses_deletion_after_link.py`.
