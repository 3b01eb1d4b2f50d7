# permissions-13: an ACL of over 511 entries gives E2BIG

State: open

## Found by

The permissions tester.

## Symptom

It can be neither read nor set on XFS.

## Cause

The kernel's FUSE ACL handlers use one page.

## Attempts

The kernel rules a fix out. `do_getxattr` and `do_setxattr` give the two ACL names to `__fuse_get_acl`, which asks with a buffer of `PAGE_SIZE`, and to `fuse_set_acl`, which returns E2BIG above that size before any request. Such an ACL is still enforced, and can be edited on the server.

## Test

`large_acl_gives_e2big.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | error or delay | An ACL has over 511 entries | `E2BIG` | |
