# permissions-16: grant-root beside revoke leaves the name with root

State: fixed

## Found by

The permissions tester.

## Symptom

If the two commands overlapped, the revoked name kept its grant, and had root after it joined again.

## Cause

The command checked the enrollment once, before its change to the map.

## Fix

The authority checks each name that a change adds to the root hosts, under the mutex that `revoke` holds.

## Test

`TestRootIsNotGrantedToAHostThatWasRevokedMeanwhile` in test/deploy.
