# journal-39: a death just after an upgrade leaves no watchdog

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

If the successor dies between the commit and the start of its watchdog, the mount is lost.

## Cause

The watchdog starts after the commit.

## Attempts

None. It comes from reading, and was not reproduced.

## Test

None yet.
