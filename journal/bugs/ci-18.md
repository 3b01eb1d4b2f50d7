# ci-18: a child of another test kept the lock that a test had closed

State: fixed

## Found by

A run of `.ci/run`.

## Symptom

`TestLockClosedDuringOutageCausesNoConflict` got `EWOULDBLOCK` after 769 ms, just after the holder had reconnected.

## Cause

A parallel test's child inherits the test process's descriptors, and its `execve` can block while it flushes one on a paused mount (see [vfork-in-tests](../vfork-in-tests.md)). The holder's `close` was then not the last one, so the lock was rightly held. Beside a test that forks with a paused mount, 6 of 20 runs failed in that way.

## Fix

The test holds `syscall.ForkLock` from its `open` to its `close`. Its checks and timing are unchanged. Beside the same forks, 0 of 20 failed.

## Test

That test.
