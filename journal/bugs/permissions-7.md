# permissions-7: an execute-only binary is readable

State: open

## Found by

The permissions tester.

## Symptom

Its user reads it from `/proc/PID/mem`.

## Cause

`would_dump` asks for read permission without a request, which passes.

## Attempts

The kernel rules a fix out: `would_dump` calls `inode_permission(MAY_READ)`, for which `fuse_permission` returns 0 without a request, and no other process can clear a process's dumpable flag. The mount could only refuse to execute such a binary, which a local disk allows. For `default_permissions`, see [journal-26](journal-26.md).

## Test

`execute_only_binary_is_readable.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A binary is executable but not readable | Its user can read it from `/proc/PID/mem` | |
