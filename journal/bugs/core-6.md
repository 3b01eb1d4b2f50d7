# core-6: a refused replay of fchmod discards other users' writes

State: fixed

## Found by

The core tester, in unreleased code.

## Symptom

A user was removed while the server was down. The replay of that user's `fchmod` failed, and another user's append was forfeited with it.

## Cause

A deferred attribute change was checked again at its replay.

## Fix

Attribute changes are no longer deferred; see [core-1](core-1.md).

## Test

That of core-1.
