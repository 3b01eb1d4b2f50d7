# permissions-5: an inherited descriptor fails fstat for an unlisted user

State: open

## Found by

The permissions tester.

## Symptom

`read` works, but `fstat` and `SEEK_END` give EACCES, so `cat` fails.

## Cause

GETATTR is sent as the caller, without the handle, and the server resolves that user.

## Attempts

None yet. Dropping the resolution would also let a removed user's descriptors go on working for `fstat`.

## Test

`inherited_descriptor_fails_fstat.py`, which is expected to fail.
