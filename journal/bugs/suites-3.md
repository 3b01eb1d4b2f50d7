# suites-3: a busy server refuses a user whose lookup has succeeded

State: fixed

## Found by

`many_directory_users_get_eacces.py`, beside twelve other scripts on four CPUs.

## Symptom

One of 15,240 calls got `EACCES` from a healthy directory. The server logged `exec: WaitDelay expired before I/O complete`. Release 06d6d31 has the same code.

## Cause

`exec.Cmd.WaitDelay` was 1 s, so that a wrapper's children could not prolong a lookup that had timed out. It also runs from a normal exit. If the pipe's reader had not finished by then, the lookup failed, and a user without a lease was refused.

## Fix

The lookup reads standard output until its end or the lookup's deadline.

## Test

`TestLookupReadsItsOutputUntilItsDeadline` in `internal/state/identity` fails without the fix.
