# refused-1: root without some capabilities and with 65,535 or more groups gets E2BIG

State: fixed

## Found by

CI, in `TestRootHasOnlyItsCapabilities`: `cd` gave "Argument list too long".

## Symptom

Every path call of such a process fails with `E2BIG`. The test failed only now and then.

## Cause

Two faults met. Credentials carry a confined root's missing capabilities as two further entries of the group list, and those counted towards the limit of 65,536 groups.

The test did not mean to have groups. `identity.RunAs` leaves a thread with the groups of its last user, `TestEveryOneOf65536GroupsCounts` runs in parallel, and a child inherits the groups of the thread that forks it. The first guess, that CI's environment differed, was wrong.

## Fix

The two entries no longer count towards the limit. The permission tests set the groups of each command. The script also ends if its `cd` fails; it had gone on in the source directory.

## Test

`TestConfinedRootWithMostGroups` in `test/permission`, whose `cd` failed without the fix, and `TestCheckLimitsAgreesWithDecoder`.
