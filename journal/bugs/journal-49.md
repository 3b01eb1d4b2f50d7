# journal-49: the differential test accepts 23 substitutions of an errno

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

They can hide a wrong error.

## Cause

The kernel's checks precede the request.

## Attempts

None yet: there was no time.

## Test

None yet.
