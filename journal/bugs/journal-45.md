# journal-45: PID namespaces and setuid differ from a local disk

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Callers outside the mount's PID namespace get EACCES. Setuid programs gain nothing, and the opener decides whether a write clears setuid bits.

## Cause

Those callers have thread ID 0. The mount is `nosuid`.

## Attempts

None yet: there was no time.

## Test

`checkOpenerDecidesSetuidRemoval` in `test/conformance/differences_test.go` asserts the difference.
