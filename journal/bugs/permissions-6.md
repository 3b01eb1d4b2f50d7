# permissions-6: a new owner gets EPERM for an ACL after a remote chown

State: open

## Found by

The permissions tester.

## Symptom

Through a descriptor, `.` or the root, until something stats the file. Also reported as history-11.

## Cause

The kernel checks its cached owner, and a `chown` refreshes no other client.

## Attempts

None yet: there was no time.

## Test

`new_owner_cannot_set_acl.py`, which is expected to fail.
