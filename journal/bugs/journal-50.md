# journal-50: no test asserts the failover time

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

It was only reported.

## Cause

It depends on the load of the machine.

## Fix

`make test-failover`, which needs an otherwise idle machine, fails if any failover delays a call by more than 5 s. The short run in CI shares its machine, and still only reports the delay.

## Test

`TestFaultsUnderLoad` with `-check-delay`.

Reviewed by a developer who did not write it: `-check-delay` only adds a check, and nothing is looser.
