# permissions-27: MOUNTPOINT/. gives EACCES above an unsearchable directory

State: fixed

## Found by

The permissions tester.

## Symptom

A 1777 tmpfs covers a 0700 directory, and `stat("cache/.")` is denied.

## Cause

The mount checks the search permission of the covered directory for a search that the kernel makes in the covering one.

## Fix

If the search of a directory is denied and a mount covers it for the caller, the lookup succeeds.

## Test

`checkDotOnCoveringMount` in test/conformance; `covering_mount_dot_gives_eacces.py`.
