# permissions-24: 2,000 active directory users get EACCES

State: open

## Found by

The permissions tester.

## Symptom

With lookups of 75 ms, 336 of 19,658 calls were denied.

## Cause

16 processes renew at most 100 users a second, the timeout includes the wait for one, and a failed lookup becomes EACCES.

## Attempts

None yet: there was no time.

## Test

`many_directory_users_get_eacces.py`, which is expected to fail. It does not show in every run.
