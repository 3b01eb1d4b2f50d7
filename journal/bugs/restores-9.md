# restores-9: A disk from before a forced promotion is served as current

State: fixed

## Found by

The tester of restores.

## Symptom

After `add-replica`, `force-primary` on the original server and `remove-replica`, that server's snapshot from before the mirroring was served, even to a client that had seen more.

## Cause

Only an unmirrored start kept the last witness of the history that the force had ended. A promotion overwrote it.

## Fix

The fix of [records-4](records-4.md) had already moved that step to every start.

## Test

`TestDiskFromBeforeAForcedPromotionIsRefused` in test/diskfault, and `disk_from_before_forced_promotion_is_served.py`.
