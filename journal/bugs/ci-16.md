# ci-16: TestSyncfsFlushesNothing deadlocked on its own mount

State: fixed

## Found by

A test process that had outlived its timeout by an hour.

## Symptom

Its last thread waited in `fuse_file_poll`, below `epoll_ctl`.

## Cause

The mount runs in the test's process. Package os adds each file to the poller in a raw system call, for which the kernel sends POLL. Inferred: a stop of the world waited for that thread, and had stopped the mount.

## Fix

The set-up makes the one POLL request in an ordinary system call. After its `ENOSYS` the kernel sends no other. The deadlock was seen once, and not reproduced.

## Test

The tests of `test/flushcount`.
