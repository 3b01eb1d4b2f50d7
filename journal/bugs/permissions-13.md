# permissions-13: an ACL of over 511 entries gives E2BIG

State: open

## Found by

The permissions tester.

## Symptom

It can be neither read nor set on XFS.

## Cause

The kernel's FUSE ACL handlers use one page.

## Attempts

None yet: there was no time.

## Test

`large_acl_gives_e2big.py`, which is expected to fail.
