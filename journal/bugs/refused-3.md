# refused-3: a lookup gives ESTALE while a directory with a mount is renamed

State: fixed

## Found by

CI, in `TestSubmounts`.

## Symptom

An error that no order of the calls gives on a local disk.

## Cause

The kernel walks a path again only once, and the mount used that retry for several purposes.

## Fix

[second-walk.md](../second-walk.md) has each cause and its change.

## Test

`TestOldNameOfAttachedDirectoryIsAbsentWhileItsMoveFails` and `TestSubmounts`.
