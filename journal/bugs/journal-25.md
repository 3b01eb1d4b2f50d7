# journal-25: linkat of a descriptor gives EPERM by an old mode

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

After another client's `chmod` or `chown`, until `fstat`.

## Cause

`may_linkat` uses the cached attributes, as in [permissions-6](permissions-6.md).

## Attempts

None yet: there was no time.

## Test

`checkLinkOfDescriptorUsesCachedMode` in `test/conformance/differences_test.go` asserts the difference.
