# client-5: `sendfile` of a growing file delivers NUL bytes beside `fchmod`

State: fixed

## Found by

The client tester.

## Symptom

Transfers that followed another client's log had zeros in place of the last record: 108 in 40 s.

## Cause

That of [client-3](client-3.md): a SETATTR reply that raises `i_size` zeroes the added bytes in a page that `sendfile` is using.

## Fix

That of client-3.

## Test

`TestRemoteAppendInDirtyPageIsNotZeroed`, whose `fchmod` case has the same zeros.
