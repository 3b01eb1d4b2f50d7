# ci-15: a directory user got EACCES in two tests of test/permission

State: open

## Found by

A run of the four packages of [ci-14](ci-14.md) with the race detector.

## Symptom

`TestCommandReportsWhatIsNotRevoked` and `TestDirectoryRevocationAppliesToNextCall` got `EACCES` for uid 61001 at their first check, at a load average of 140.

## Cause

Unknown. A slow first lookup and the change for [permissions-24](permissions-24.md) are both untested guesses.

## Attempts

None yet: there was no time.

## Test

Those tests.
