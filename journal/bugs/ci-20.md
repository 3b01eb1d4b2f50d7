# ci-20: TestRedoFitsAfterAStagedWrite had no space for its set-up on XFS

State: fixed

## Found by

A run of `.ci/run`.

## Symptom

The test's own `fallocate` of 39 MiB gave `ENOSPC`, with 44 MiB free before a 2 MiB allocation and a 2 MiB stage.

## Cause

XFS gives the stage's second part 2 MiB of speculative preallocation, and frees it at the descriptor's last close. The server runs in the test's process, so a parallel test's child has a copy of that descriptor until its `execve` (see [vfork-in-tests](../vfork-in-tests.md)). Then 38.06 MiB are free instead of 40, and XFS does not reclaim the rest for that file's own `fallocate`. The failed run's log does not show the child; the forced runs below fail at the same line.

## Fix

The set-up truncates the stage to its size, which frees the preallocation. Its sizes and checks are unchanged.

## Test

With each close of a writable `tree.File` delayed by 200 ms, the test failed before the change, and passed 5 of 5 runs after it. Under that delay the tests of free space in test/crash passed, and so did the rest of test/diskfault, except `TestUsageShowsARemovedFile`, which is not parallel for this reason.
