# operator-20: The documented restore of a mirrored volume ends its service

State: fixed

## Found by

The operator tester.

## Symptom

Run as a script, the last step, `add-replica`, left the volume unavailable.

## Cause

`remove-replica` returned before the primary had removed its record. After `accept-rollback` the record named a replica that no longer existed, and the server obeyed it.

## Fix

The command returns once the volume is unmirrored. And a server that serves an unmirrored volume replaces a record whose only replica was an earlier one of its own.

## Test

`TestRestoredVolumeIsMirroredDespiteItsOldRecord` in internal/mirror/failover, and `TestMirroredVolumeIsRestored` in test/deploy.
