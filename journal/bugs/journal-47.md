# journal-47: under `nelfs run`, a bad pointer raises SIGSEGV

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A local disk gives EFAULT. A full descriptor table can give ENOENT for EMFILE.

## Cause

The library reads the path in the process.

## Attempts

None yet: there was no time.

## Test

`bad_pointer_raises_sigsegv.py`, which is expected to fail.
