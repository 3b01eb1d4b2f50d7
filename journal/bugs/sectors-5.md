# sectors-5: No test detects the injected bug "promotion completes intents that are not durable"

State: fixed

## Found by

A run of `TestFailoverCheckersDetectInjectedBugs`.

## Symptom

With that bug compiled in, every selected test of test/crash passed. The product was correct.

## Cause

The test crashed the promotion at its snapshot. A checkpoint flushes the log before that, so the intent was durable without the promotion's own flush.

## Fix

The test crashes the promotion at its first write of the log instead.

## Test

`TestFailoverAfterAnEarlyPartWithAnotherCall` in test/crash. With the injected bug, the retransmitted mkdir gives `EEXIST`.
