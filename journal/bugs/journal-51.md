# journal-51: parts that no test runs

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

systemd, autofs, tears within a folio, and over 5 million files.

## Cause

They need another environment.

## Attempts

None yet: there was no time.

## Test

None: this is a gap in the tests, with no known wrong behavior for a script to show.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | systemd, autofs, or over 5 million files | No test covers them | |
