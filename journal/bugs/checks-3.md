# checks-3: root in a user namespace lacks its capabilities in execve

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

Under `unshare -Ur`, `cat` reads a program in the user's own directory with mode 0, but `execve` gives `EACCES`. So does an own program with mode 0010. A local disk runs both.

## Cause

`getOwnerCapabilities` took the ID maps from `GetView`, which fails while the credential generation is unknown, as in `execve`.

## Fix

It reads the two maps by themselves, which needs no generation.

## Test

`TestRootInUserNamespaceOverridesOnlyItsOwnFiles` in `test/permission`, and `user_namespace_root_cannot_execute.py`.
