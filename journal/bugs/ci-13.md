# ci-13: TestPrimaryWithHungDiskStops never reached its step

State: fixed

## Found by

A run of `.ci/run`.

## Symptom

"The primary is running after 10 s; isHung=false", for the step `payloads-synced`.

## Cause

Only a write in a run of extensions reaches that step, and an idle file loses its mark, and so its run, within 2 s. The test made one write after arming the hang. With a pause of 3 s before that write, it failed with the same message.

## Fix

The test writes until one call hangs. The replicas' clock runs only from then on, in ticks of the test, so that no stall of the process drops the standby either. The limit is still 10 s. It passes with the pause, and fails for both steps if the primary ignores its own overdue write.

## Test

That test.

Reviewed by a developer who did not write it: it is as strict. A stall of the standby's own disk for 3 s after the hang would still fail it.
