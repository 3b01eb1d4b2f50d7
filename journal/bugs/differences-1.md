# differences-1: root in a user namespace has no rights over its own files

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

Subordinate IDs and `CAP_DAC_READ_SEARCH` of other users are refused too.

## Cause

The server checks the call as the user outside that namespace.

## Attempts

None yet: there was no time.

## Test

`user_namespace_root_is_denied.py`, which is expected to fail.
