# 13-15: a lookup detaches the mounts below a directory

State: open

## Found by

The first review of the release.

## Symptom

A denied `stat`, an outage or a remote rename detached mounts, so writes went to the wrong disk.

## Cause

The kernel invalidates a dentry that a lookup contradicts, and detaches the mounts below it.

## Attempts

The mount confirms such dentries; see [old-kernels.md](../old-kernels.md). Some calls now give ENOMEM instead, and before Linux 7.3 a lookup that stalls for a minute can still detach a mount. docs/reference/kernels.md lists the cases.

The rest is the kernel's. A LOOKUP from `fuse_dentry_revalidate` does not name the node that it checks, and only ENOMEM and EINTR keep the dentry. So the mount can only list the threads that may hold the old dentry, and that list expires after a minute. The source of Debian's 7.3.11 has the same function as 6.12, so the README's column for 7.3 holds only where `nelfs doctor` reports nothing.

## Test

`TestSubmounts`, `denied-lookup-invalidates-dentry.sh` and `outage-invalidates-dentry.sh` cover the fixed part. `getRefusal` in `test/conformance/submounts_test.go` asserts ENOMEM on the affected kernels. No test stalls a lookup for a minute. `denied_path_to_submount_gives_enomem.py` shows the ENOMEM, and is expected to fail. No script can: the thread must stall inside the kernel, between finding the dentry and sending its request, where no signal stops it.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Kernels | lost data | Before Linux 7.3, a lookup stalls for a minute while another file takes the name of a directory with mounts | Those mounts are detached, so writes go to the volume | Linux 7.3 |
