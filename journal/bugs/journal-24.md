# journal-24: fs.protected_regular and protected_fifos miss some opens

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

They do not apply to io_uring or 32-bit programs.

## Cause

The mount applies them, and cannot decode those calls.

## Attempts

None yet: there was no time.

## Test

None yet.
