# journal-28: a change to the group file through a mapping can be missed

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The revocation does not apply. A rewrite in place gives false EACCES for a moment.

## Cause

The server compares the file's attributes, which a store need not change.

## Attempts

None yet: there was no time.

## Test

None yet.
