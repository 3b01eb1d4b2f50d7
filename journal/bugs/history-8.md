# history-8: a renamed working directory keeps its old parent, or getcwd gives ENOENT

State: open

## Found by

The history tester.

## Symptom

Another client moves a working directory to a new parent, while a second process on this mount names it in a call. `getcwd` gave ENOENT and `..` stayed the old parent, for good.

## Cause

A lookup that sees the new parent before the refresh does must move the dentry, which can fail with ESTALE. If the kernel would not walk again, the mount gave it a new inode instead, and the working directory kept the old one, which no refresh found.

## Attempts

The lasting error is fixed. A watched directory keeps its inode. Such a lookup gets an alias for that one call, and the mount then moves the real dentry, for as long as the kernel refuses the locks. `chdir` and `open` would keep an alias, so for them the mount moves the dentry first. `statfs` takes a deferred failure as `stat` does.

A delay remains, usually of milliseconds. `__d_unalias` only tries the old parent's lock and the rename mutex, and `lookup_fast` invalidates a dentry whose revalidation fails even if it has moved meanwhile. A forwarded reply that predates the rename can also move the dentry back, after which the mount repairs it again; a test that looked twice failed once in CI for that reason. `getcwd` and `..` make no request that could wait for the repair.

## Test

`TestWorkingDirectoryBesidePollers` in `test/conformance`. `working_directory_detached.py` passes. `working_directory_lags.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | A working directory or its ancestor is renamed while another process changes its old parent, or uses that name in `mkdir`, `rename` or a longer path | For some milliseconds `getcwd` and `..` keep the old parent, or `getcwd` gives `ENOENT` | Absolute paths |
