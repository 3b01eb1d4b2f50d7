# docs-2: errors in the examples of the manual

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

A directory that `volume add` needs is never created, a read-only XFS snapshot needs `norecovery`, and packaged pages link to files that are not shipped.

## Cause

Those examples are not run by a test.

## Attempts

None yet: there was no time.

## Test

None yet.
