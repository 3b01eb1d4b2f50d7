# permissions-25: removing a user discards that user's earlier commit

State: fixed

## Found by

The permissions tester.

## Symptom

A commit that had returned before its user's removal was lost, with no error.

## Cause

The WAL index was written back only at another client's recall, and was refused then.

## Fix

As in permissions-1: permission is checked at the fault.

## Test

`TestRevocationAndSharedMappings`: three cases failed without the fix, and the fourth shows that a reader's fault gives a revoked writer nothing.
