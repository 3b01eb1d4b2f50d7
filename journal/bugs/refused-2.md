# refused-2: link gives ENOENT and O_EXCL gives ESTALE in name races

State: fixed

## Found by

`make test-failover`, in 2 of 28 rounds.

## Symptom

An error that no order of the calls gives on a local disk.

## Cause

The kernel walks a path again only once, and the mount used that retry for several purposes.

## Fix

[second-walk.md](../second-walk.md) has each cause and its change.

## Test

`TestLinkSurvivesUnlinkThatOvertakesItsLookup` and `TestWalkMeetsTwoDirectoriesThatCannotMove`.
