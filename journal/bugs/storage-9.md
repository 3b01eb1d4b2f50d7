# storage-9: On a full disk, appends to a shared log time out

State: fixed

## Found by

The storage tester.

## Symptom

Of 130 mounts that appended to one file on a full disk, dozens got ETIMEDOUT instead of ENOSPC, while some client kept unlinking files.

## Cause

Each call waited 300 ms for the reaper with the file locked, so the waits added up.

## Fix

The wait counts from the call's arrival; see [storage-3](storage-3.md).

## Test

`TestWaitsOfQueuedCallsDoNotAddUp` in internal/storage/orphan.
