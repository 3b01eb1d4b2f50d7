# refused-5: up to Linux 6.18, exchanging a directory above a mount gives EBUSY

State: open

## Found by

`make test-kernels`.

## Symptom

`RENAME_EXCHANGE` fails, where a local disk succeeds.

## Cause

A concurrent lookup would detach the mount, and no request tells the earlier walks from the later ones.

## Attempts

The explicit error replaced a silent detachment; see [second-walk.md](../second-walk.md). `fuse_dentry_revalidate` sends a parent and a name, but not the node that it is checking, and any other node in the reply makes `lookup_fast` call `d_invalidate`. Failing every revalidation until the swap was proved gave ENOMEM to 164 of 200 exchanges.

## Test

`checkExchangeKeepsMount` in `test/conformance` asserts the error on those kernels. `exchange_above_submount_gives_ebusy.py` shows it on Linux 6.12, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Kernels | error or delay | Up to Linux 6.18, `RENAME_EXCHANGE` of a directory above a mount | `EBUSY` | Linux 7.3 |
