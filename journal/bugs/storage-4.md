# storage-4: A large write right after `rm` on a full disk gets ENOSPC

State: fixed

## Found by

The storage tester.

## Symptom

A 2 MiB write failed right after the unlink of a file of 200 MiB.

## Cause

A part of a staged write did not wait for the reaper, as other calls do.

## Fix

It waits too. In-place writes already did, which left mounts of the first release and the fallback to a stage.

## Test

`TestStagedWriteUsesTheSpaceOfARemovedFile` in test/diskfault.
