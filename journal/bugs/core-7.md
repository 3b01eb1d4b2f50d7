# core-7: false ENOSPC after O_TRUNC of a mapped file

State: fixed

## Found by

The core tester.

## Symptom

The same bug as [client-7](client-7.md).

## Cause

See client-7.

## Fix

That of client-7.

## Test

That of client-7.
