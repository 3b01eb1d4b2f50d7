# operator-12: Volumes can overlap through a bind mount

State: fixed

## Found by

The operator tester.

## Symptom

`volume add` accepted a directory inside a served tree if a bind mount led to it. Appends were then lost, and locks did not exclude.

## Cause

The check compared path strings.

## Fix

`volume add`, `add-replica`, `move` and the server file also compare each directory's device and path within its file system, from the mount table. Volumes that already overlap in a signed map are not stopped.

## Test

`TestVolumesCannotOverlapThroughABindMount` in test/deploy.
