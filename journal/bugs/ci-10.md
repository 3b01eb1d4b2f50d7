# ci-10: a close just after the death of a mount gave ECONNABORTED

State: fixed

## Found by

A run of `.ci/run` on a loaded machine, in `TestMountReplacesAKilledOneAndEndsItsSession`.

## Symptom

The test expected `ENOTCONN` as soon as the process had exited.

## Cause

The watchdog keeps the connection open until it has dropped the pages, so the connection outlives the process by a few milliseconds. The kernel ends a request of that time with `ECONNABORTED`, as it ends one that was pending at the death. Stopping the watchdog for 200 ms across the kill shows it every time.

## Fix

This test and one in `test/fault` first make a call that may get either errno, and then require `ENOTCONN` as before. The manual names both.

## Test

That test.

Reviewed by a developer who did not write it: it is as strict.
