# ci-2: readlink of a directory gives ESTALE beside a rename over it

State: fixed

## Found by

A run of `.ci/run` on the release, in `TestServerKills`.

## Symptom

An error that no order of the calls gives on a local disk.

## Cause

The kernel walks a path again only once, and the mount used that retry for several purposes.

## Fix

[second-walk.md](../second-walk.md) has each cause and its change.

## Test

`TestWalkMeetsTwoDirectoriesThatCannotMove` and `TestServerKills`. The failure itself did not repeat, so its cause is an inference.
