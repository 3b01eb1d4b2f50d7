# permissions-29: a dropped group that denies access does not deny setxattr on a sticky file

State: fixed

## Found by

The permissions tester.

## Symptom

A file has mode 01606, and the caller claims its group, which the server drops. `setxattr` succeeds, where a local disk gives EACCES.

## Cause

The check with the claimed groups was skipped for any file with the sticky bit. Only a sticky directory gives EPERM instead.

## Fix

It is skipped only for a sticky directory.

## Test

`TestDroppedGroupDeniesXattrOfStickyFile` in `test/permission`, and `denying_group_ignored_for_xattr.py`.
