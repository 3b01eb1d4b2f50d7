# differences-1: root in a user namespace has no rights over its own files

State: fixed

## Found by

The tester who compared the documents with a local disk.

## Symptom

`unshare -Ur touch` fails with `EACCES` in one's own directory with mode 0555.

## Cause

The server checks the call as the user outside that namespace.

## Fix

The mount repeats a denied call with the caller's capabilities, which the server applies to the files with the caller's uid and gid. See [user-namespaces.md](../user-namespaces.md). Subordinate IDs remain: [namespaces-1](namespaces-1.md).

## Test

`TestRootInUserNamespaceOverridesOnlyItsOwnFiles` in `test/permission`, and `user_namespace_root_is_denied.py`.
