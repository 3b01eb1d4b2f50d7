# journal-48: no test of O_DSYNC durability

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The only one was removed as unable to fail.

## Cause

A power loss without a write cache could not show a missing flush.

## Attempts

None yet: there was no time.

## Test

`TestEveryChangeButAnExtensionIsFlushed` counts the flushes for `O_SYNC` only.
