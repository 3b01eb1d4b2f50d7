# 13-6a: volume remove ignores a failed close

State: fixed

## Found by

The review of the first release.

## Symptom

The command succeeded although the tree lacked acknowledged calls, and the manual then said to delete the log.

## Cause

It only changed the map.

## Fix

It was fixed in d873b26. The command refuses a failed volume, and succeeds only if the server confirms the close.

## Test

`TestRemovalFailsUnlessTheTreeIsComplete` in test/deploy.
