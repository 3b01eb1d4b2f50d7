# mapping-4: releasing a read lock drops all clean pages

State: fixed

## Found by

The mapping tester.

## Symptom

A query under `flock` on a 64 MiB mapping took 456 ms in place of 16 ms.

## Cause

The same invalidation as in mapping-2.

## Fix

As in mapping-2. The query now takes 8 ms.

## Test

`TestUnlockKeepsPages` failed without the fix.
