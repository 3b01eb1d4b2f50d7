# client-9: three small differences of the library

State: open

## Found by

The client tester.

## Symptom

An open that fails with EMFILE gives another client ETXTBSY for up to 2 s. `access` by root ignores permitted capabilities. `..` passes through the process's root.

## Cause

An announced plan keeps its write hold; the mount sees `getxattr` and not `access`; the library does not stop at the root.

## Attempts

None yet: there was no time.

## Test

`library_small_differences.py`, which is expected to fail.
