# storage-1: `touch` of an append-only file stops the volume for good

State: fixed

## Found by

The storage tester, and the limits tester as limits-2.

## Symptom

Any user's `touch` of a file or directory with `chattr +a` stopped the volume, and every start then failed with EPERM.

## Cause

After the user's `utimensat(NULL)` the server set the intent's time explicitly, which the kernel refuses on an append-only inode, even to root (`may_setattr`). Recovery repeated the same two calls.

## Fix

An append-only inode keeps the kernel's time, and the touch is synced, like a write to it. That also holds for an intent which the first release left in the log. Where redo or a standby must set a time, it clears the flag meanwhile, under a note that lets the next start set the flag again. Clearing it for the live call too would have saved an fsync, but needs `CAP_LINUX_IMMUTABLE`.

Each error of a redo now names the call, its file, its user and the remedy.

## Test

The scenario "touch of an append-only file" of `TestCrashAtEveryStep`, and `TestAppendOnlyDirectoryKeepsItsTimeAndFlag`, in test/crash.
