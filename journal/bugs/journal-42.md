# journal-42: rename gives EISDIR or ENOTDIR for a pair that never existed together

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Also, `O_CREAT` can give ESTALE after two symlink races.

## Cause

The kernel looks the source and the target up separately, and checks their types before the request. It walks a path only twice.

## Attempts

None yet: there was no time.

## Test

The history model accepts the first.
