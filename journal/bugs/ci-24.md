# ci-24: the end of a move could restart the volume and fail the command

State: fixed

## Found by

`TestRevocationReachesServerThatJoinsLater`, in a run of `.ci/run`.

## Symptom

`volume move` exited with 1 at its last step: the new server "is failed (the volume has stopped: it is no longer the primary)".

## Cause

From reading: after the switch, the source catches up as a standby while the command removes it from the map. If it became ready just after that, the term refused to record it. The primary took the refusal for an unknown outcome, and `Primary.Close` stops a volume whose record may have a standby.

## Fix

The refusal has its own error, which says that the record has no standby.

## Test

`TestVolumeOutlivesThePrimaryAfterARefusedStandby` failed with the same message without the fix.
