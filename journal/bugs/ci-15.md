# ci-15: a directory user got EACCES in two tests of test/permission

State: fixed

## Found by

A run of the four packages of [ci-14](ci-14.md) with the race detector.

## Symptom

`TestCommandReportsWhatIsNotRevoked` and `TestDirectoryRevocationAppliesToNextCall` got `EACCES` for uid 61001 at their first check, at a load average of 140. The test's `nslcd` had died of `SIGKILL`.

## Cause

The tests started it with `Pdeathsig` from an unlocked thread, and the kernel sends that signal when the parent thread exits. A parallel test calls `ProbeKernel`, which takes an idle thread and ends it. The product was not at fault: it locks the thread for each such child.

## Fix

`testcluster.StartChild` keeps the parent thread locked until the test ends. `test/scale`, which also ends threads, had the same mistake twice.

Before that fix, a run of `.ci/run` also saw `TestServerThatMissedRevocationDoesNotServeOldCopy` wait a minute for its third `nslcd`. A killed daemon explains that. So would a slow start, and the log cannot tell them apart: the daemon's script unmounted its copy of each other test's mount in turn, and 15 of those had ended meanwhile. It now drops them all in one call, and the wait prints its last error. A wrong guess was that an unmount waits for a paused mount; it did not when tried.

## Test

`TestChildOutlivesCallingThread` in `test/testcluster`.
