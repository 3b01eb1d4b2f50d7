# operator-21: `fsync` succeeds on a descriptor whose lock is lost

State: fixed

## Found by

The operator tester.

## Symptom

After an eviction, `write` gave EIO and `fsync` succeeded.

## Cause

A sync names no handle, so the server did not check the lock's session.

## Fix

After the sync, the mount gives EIO if the handle has a lock from another session than the current one.

## Test

`TestEvictionFailsOnlyDescriptorsWithLocks` in `test/fault` failed without the fix.
