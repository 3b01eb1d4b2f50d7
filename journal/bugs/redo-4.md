# redo-4: The snapshot of a slow read fails beside a user other than root

State: fixed

## Found by

The recovery tester.

## Symptom

An append waited 11 s for the whole of a slow large read, as in core-5. The server logged "permission denied".

## Cause

A read keeps the credentials of the previous call on its thread, and made the snapshot in the state directory with those.

## Fix

The thread returns to the credentials of the server before the copy.

## Test

`TestReadSnapshotIsMadeOnAThreadWithUserCredentials` in internal/storage/volume.
