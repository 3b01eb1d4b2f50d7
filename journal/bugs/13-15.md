# 13-15: a lookup detaches the mounts below a directory

State: open

## Found by

The first review of the release.

## Symptom

A denied `stat`, an outage or a remote rename detached mounts, so writes went to the wrong disk.

## Cause

The kernel invalidates a dentry that a lookup contradicts, and detaches the mounts below it.

## Attempts

The mount confirms such dentries; see [old-kernels.md](../old-kernels.md). Some calls now give ENOMEM instead, and before Linux 7.3 a lookup that stalls for a minute can still detach a mount. docs/kernels.md lists the cases.

## Test

`TestSubmounts`, `denied-lookup-invalidates-dentry.sh` and `outage-invalidates-dentry.sh` cover the fixed part.
