# journal-48: no test of O_DSYNC durability

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The only one was removed as unable to fail.

## Cause

A power loss without a write cache could not show a missing flush.

## Fix

Writers with `O_DSYNC` and `RWF_DSYNC` lose their mount together with the server's power, on a disk with a write cache. With the flags ignored, the test failed: a file had 31,500 of 42,000 acknowledged bytes.

## Test

`TestSynchronousWritesSurviveLossOfServerAndClient`, its injected bug "O_DSYNC does not flush", and two rows of `TestEveryChangeButAnExtensionIsFlushed`.

Reviewed by a developer who did not write it: it only adds checks; the two tests share the former assertions.
