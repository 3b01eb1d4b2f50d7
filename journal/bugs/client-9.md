# client-9: three small differences of the library

State: fixed

## Found by

The client tester.

## Symptom

An open that fails with EMFILE gives another client ETXTBSY for up to 2 s. `access` by root ignores permitted capabilities. `..` passes through the process's root.

## Cause

An announced plan keeps its write hold; the mount sees `getxattr` and not `access`; the library does not stop at the root.

## Fix

- After a failed open for writing, the library sends one more request, which discards the announced plan and its hold.
- The mount declines `access` without `AT_EACCESS` for a root that lacks a file capability, so the kernel makes the call.
- It declines an inner `..` if the caller's root directory is on the volume.

## Test

`TestUnusualProcessStatesGiveLocalResults` in test/preload; `library_small_differences.py`.
