# permissions-27: MOUNTPOINT/. gives EACCES above an unsearchable directory

State: open

## Found by

The permissions tester.

## Symptom

A 1777 tmpfs covers a 0700 directory, and `stat("cache/.")` is denied.

## Cause

The mount checks the search permission of the covered directory for a search that the kernel makes in the covering one.

## Attempts

None yet: there was no time.

## Test

`covering_mount_dot_gives_eacces.py`, which is expected to fail.
