# journal-29: the library's upcall bypasses client-side policy

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Any program can read attributes and symlink targets past the client's security module, seccomp and audit rules. The server's check still applies.

## Cause

The request travels as a `getxattr`.

## Attempts

None yet: there was no time.

## Test

None yet.
