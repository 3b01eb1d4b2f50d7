# permissions-17: a moment of EACCES discards SQLite commits

State: fixed

## Found by

The permissions tester.

## Symptom

A commit that had returned was lost when its WAL index was recalled while the passwd file was being rewritten.

## Cause

The writeback was checked like a new write, and its refusal was final.

## Fix

As in permissions-1: permission is checked at the fault.

## Test

`TestRevocationAndSharedMappings`: three cases failed without the fix, and the fourth shows that a reader's fault gives a revoked writer nothing.
