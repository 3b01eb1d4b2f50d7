# mount-18: after a session ends, a descriptor that held no lock gives EIO

State: fixed

## Found by

The mount tester.

## Symptom

A descriptor whose two locked bytes had been unlocked one at a time gave EIO for good after a lease expiry.

## Cause

The mount kept one bounding range for each owner, and forgot it only if a single unlock covered it. It also missed an unlock through another descriptor, and the lock that a failed `flock` conversion drops.

## Fix

The table has the exact ranges of each owner and handle. An upgrade carries them as several entries of the existing format.

## Test

`TestEvictionFailsOnlyDescriptorsWithLocks` in `test/fault` failed in all three cases without the fix.
