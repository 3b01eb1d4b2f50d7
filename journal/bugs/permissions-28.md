# permissions-28: descriptors of the user nobody survive its removal

State: fixed

## Found by

The permissions tester.

## Symptom

A listed user with uid and gid 65534 and no groups opens a file, and is removed. Its writes still succeed.

## Cause

Its handles were equal to those of a squashed root, which the user database does not need to list.

## Fix

Such a user's handles carry its own gid as a supplementary group, which grants nothing. A handle that the release issued stays ambiguous until it is closed.

## Test

`TestRemovalOfNobodyEndsItsDescriptors` in `test/permission`, and `removed_nobody_keeps_descriptors.py`.
