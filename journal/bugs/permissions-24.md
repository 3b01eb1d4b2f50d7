# permissions-24: 2,000 active directory users get EACCES

State: fixed

## Found by

The permissions tester.

## Symptom

With lookups of 75 ms, 336 of 19,658 calls were denied.

## Cause

16 processes renew at most 100 users a second, the timeout includes the wait for one, and a failed lookup becomes EACCES.

## Fix

- A lookup's 10 s include its wait for a process only since the name service last returned an account. So a queue that moves fails nobody, and a hung directory still refuses after 10 s.
- A renewal never queues. If no process is free, the entry's next use tries again, so the queue holds only lookups that a call waits for.
- The lease starts with the lookup, and not with its wait.
- 64 lookups run at once. At 160 ms each they renew 6,000 users; beyond that, calls wait.

A timeout that starts with the process lost: with a hung directory, the last of 2,000 users would wait for minutes.

## Test

`TestBusyDirectoryRefusesNoUser` and `TestHungDirectoryRefusesQueuedUsersWithinTimeout` in internal/state/identity. `many_directory_users_get_eacces.py` had 0 failures in 36,435 calls.
