# permissions-10: identity revoke confirms without reading the database

State: open

## Found by

The permissions tester.

## Symptom

A server that could not read its user database confirmed a revocation, and granted the access again once it could.

## Cause

Every failure to find the user counted as "not granted".

## Fix

Only the answer that the user is not listed confirms; a failure is retried and then reported. `getent` gives that same answer while nslcd is down, so a membership is then confirmed only if the group is found.

For a whole user there is no such second question. If the directory still lists the user and no server can reach it, `revoke USER` still confirms. Other users that the server has seen lost as witnesses, since they may be local or deleted too.

## Test

`TestRefreshFailsWithUnreadableFiles` and `TestRefreshFailsDuringADirectoryOutage` in internal/server/identity.
