# permissions-19: host revoke revokes nothing after the authority is restored

State: fixed

## Found by

The permissions tester, and the operator tester (operator-15).

## Symptom

For a host that was reinstalled after the backup, `host revoke` succeeded and the host kept its access.

## Cause

The restored record was the revoked certificate, so the request was taken for a repetition.

## Fix

A repetition now revokes the following enrollment too, whether or not it was issued. Serial numbers follow from the name and the list, so that needs no record. Each repetition adds one entry to the list.

## Test

`TestRestoredAuthorityRevokesAReinstalledHost` in test/deploy.
