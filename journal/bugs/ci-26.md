# ci-26: TestCatchUpDropsThePartsOfAnUndoneWrite missed the copied part

State: fixed

## Found by

A run of `.ci/run` beside another.

## Symptom

"Timeout until the copy has the part", with a standby that had copied 1 MiB and then the old 5,000 bytes.

## Cause

The write is undone 5 s after its first part. The copy, and the test's look at it, had to fit into that time. A pause of 7 s before that look gave the same message and byte count.

## Fix

The test holds the write at the step `part-written` until it has seen the copy. It passes with the pause, and fails if an undo does not tell the catch-up of the change.

## Test

That test.
