# 13-2: On XFS, the "synced" record can reach the disk before the data

State: fixed

## Found by

The review of the first release.

## Symptom

After a power loss, an overwrite that the log called durable could be missing.

## Cause

XFS's `syncfs` flushes the device only by forcing its log, which does nothing if that is clean.

## Fix

A sync of the tree ends with `fdatasync` of a regular file, which always flushes. The crash tests use a device that drops and reorders unflushed writes.

## Test

`TestOverwriteIsFlushedBeforeTheLogDeclaresItDurable` in test/crash.
