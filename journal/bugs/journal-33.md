# journal-33: one overdue mutation blocks its whole volume

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

New calls wait while a mutation runs past its deadline.

## Cause

No call may observe the tree before the outcome of a call that its client has given up is fixed.

## Attempts

None yet: there was no time.

## Test

None yet.
