# permissions-22: a writeback clears setuid bits that were set after the store

State: fixed

## Found by

The permissions tester.

## Symptom

Store, `fchmod(06755)` and `munmap` left mode 0755.

## Cause

The writeback ran as an ordinary write, after the `chmod`.

## Fix

A `chmod` that sets either bit first has the file's pages written back, on any client, as a change of times does. A store after the `chmod` still clears the bits, unlike on a local disk.

## Test

`TestPermissions/EarlierStoresKeepSetuid` failed without the fix.
