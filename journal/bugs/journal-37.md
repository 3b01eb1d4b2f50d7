# journal-37: clients reconnect during a pause, and a connection storm times out

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Details of [13-9](13-9.md).

## Cause

See 13-9.

## Fix

That of 13-9.

## Test

That of 13-9.
