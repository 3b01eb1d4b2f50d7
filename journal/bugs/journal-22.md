# journal-22: a revoked user keeps locks and mapped pages

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The locks go on blocking others.

## Cause

A revocation only refuses later calls.

## Attempts

None yet: there was no time.

## Test

`removed_user_keeps_lock.py`, which is expected to fail.
