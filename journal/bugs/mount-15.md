# mount-15: small differences from a local disk

State: open

## Found by

The mount tester.

## Symptom

`F_GETLK` and `F_OFD_GETLK` results, unaligned `O_DIRECT`, `lseek` beyond the maximum size, the mtime of mapped stores, and names in `/proc/self/fd`.

## Cause

Each has its own; the script names them.

## Attempts

None yet: there was no time.

## Test

`small_call_differences.py`, which is expected to fail.
