# callers-7: an io_uring request skips the search permission before ".."

State: fixed

## Found by

The tester of callers, in the fix of [permissions-12](permissions-12.md).

## Symptom

After one request had followed a symlink to `private`, later ones resolved `private/../file`.

## Cause

A worker's state outlasts its requests, so an earlier target made the name count as known and free of dots.

## Fix

A call whose path cannot be decoded always asks for the search permission.

## Test

`checkDotAfterKnownName` in test/conformance; `io_uring_skips_search_permission.py`.
