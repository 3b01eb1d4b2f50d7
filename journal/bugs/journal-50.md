# journal-50: no test asserts the failover time

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

It is only reported.

## Cause

It depends on the load of the machine.

## Attempts

None yet: there was no time.

## Test

None yet.
