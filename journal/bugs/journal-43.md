# journal-43: a removed directory's descriptor shows old attributes

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`fchmod` on it gives ENOENT.

## Cause

A directory cannot have a hidden link.

## Attempts

None yet: there was no time.

## Test

`checkRemovedDirectoryIsReadOnly` in `test/conformance/differences_test.go` asserts the difference.
