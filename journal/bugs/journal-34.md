# journal-34: calls can fail in an outage of less than 22 s

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Within seconds of another outage, after 17 s, or 12 s on an overloaded client.

## Cause

The mount can only estimate when a system call began, and errs on the early side.

## Attempts

None yet: there was no time.

## Test

None yet.
