# refused-5: up to Linux 6.18, exchanging a directory above a mount gives EBUSY

State: open

## Found by

`make test-kernels`.

## Symptom

`RENAME_EXCHANGE` fails, where a local disk succeeds.

## Cause

A concurrent lookup would detach the mount, and no request tells the earlier walks from the later ones.

## Attempts

The explicit error replaced a silent detachment; see [second-walk.md](../second-walk.md).

## Test

`checkExchangeKeepsMount` in `test/conformance` asserts the error on those kernels.
