# witness-2: a disk from before an accepted rollback is served after a power loss or a force

State: fixed

## Found by

The tester who recorded histories, by reading. It is a gap in the fix of [volumes-2](volumes-2.md).

## Symptom

After `accept-rollback` and a power loss, or after `force-primary`, the former disk was served as an unmirrored volume.

## Cause

The link `rollback-accepted` was not synced, and only an unmirrored start acted on it. The former history's witness was therefore overwritten instead of kept.

## Fix

`AcceptRollback` syncs the state directory last, and every start of a primary acts on the link.

## Test

`TestAcceptedRollbackSurvivesAPowerLoss` and `TestDiskFromBeforeAForcedPromotionIsRefused` in test/diskfault.
