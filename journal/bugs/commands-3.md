# commands-3: a slow directory refuses users without a supplementary group

State: fixed

## Found by

The commands and history tester.

## Symptom

With 0.4 s for each `getent`, 47 of 128 such users got `EACCES` at their first call. With 3 s, a single user did.

## Cause

The fix of permissions-9 repeated the lookup within the same timeout and process slot, and discarded the first answer if the second timed out.

## Fix

The second lookup queues behind other users' lookups. If it times out and the user has no valid lease, the first answer is used, and is renewed at the first call after 1 s. Such a user's first call can take the whole 10 s. If the directory hangs between the two `getent` commands of a first lookup, the user lacks its supplementary groups until a renewal succeeds.

## Test

`TestSlowDirectoryRefusesNoUserWithOnlyAPrimaryGroup` in `internal/state/identity`, and `slow_directory_refuses_users.py`.
