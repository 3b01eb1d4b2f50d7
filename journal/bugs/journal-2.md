# journal-2: two clients both get `flock` on a directory

State: open

## Found by

A reading of the journal.

## Symptom

A lock on a directory excludes only processes of the same client, and no call fails.

## Cause

`fuse_dir_operations` has no `flock` or `lock` method, so the kernel takes the lock locally and sends no request. The mount can neither forward nor refuse it.

## Attempts

The kernel rules a fix out. `flock` calls `locks_lock_file_wait` if the file has no `flock` method, and in Linux 7.3.11 `fuse_dir_operations` still has none. The preload library could intercept the call, but would then protect only the programs that use it, and a lock that some clients ignore excludes nobody.

## Test

`TestDifferences` in `test/conformance` asserts the difference. `directory_flock_is_local.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Locks and other coordination | wrong answer | `flock` on a directory | Two clients both get it | Lock a regular file |
