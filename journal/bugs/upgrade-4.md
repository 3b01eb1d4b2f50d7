# upgrade-4: A switch in a rolling upgrade leaves the volume on one copy

State: fixed

## Found by

The upgrade tester.

## Symptom

After the first server was upgraded, `volume switch` back to it succeeded. The other server was then refused as a standby.

## Cause

A standby may be newer than its primary, but not older. The command did not compare their formats.

## Fix

Each server reports its format version, and `volume switch` refuses a standby whose version is later. `remove-replica` still switches, since the old primary leaves anyway. `add-replica` and `move` to an older server wait, and name the cause.

## Test

`TestSwitchToANewerFormatIsRefused` in `internal/mirror/failover`.
