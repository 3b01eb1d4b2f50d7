# 13-12: a revocation does not survive a switch, or needs a script

State: fixed

## Found by

The first review of the release.

## Symptom

Access returned after a switch to a server that was added later, and SSSD's cache delayed a revocation.

## Cause

Revocations were not recorded, and lookups went through the caches.

## Fix

See [revocation.md](../revocation.md).

## Test

`TestRevocationBypassesSSSDCache`, `TestRevocationBypassesNSCDCache` and `test/deploy/revocation_test.go`.
