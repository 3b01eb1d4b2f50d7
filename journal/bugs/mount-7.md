# mount-7: getcwd gives ENOENT after a rename beside a stat of the old name

State: fixed

## Found by

The mount tester.

## Symptom

A process works in `job.running`, another polls that name, and the directory is renamed. `getcwd` gave ENOENT for good after 159 of 200 renames.

## Cause

The poller finds the dentry before the rename moves it. Its revalidation then gets ENOENT, and the kernel invalidates the dentry under its new name.

## Fix

If the watched directory is the last component of the caller's path, the mount confirms the dentry and fails the call's next request, as it does for a mountpoint. Otherwise the kernel invalidates it, and the mount looks the new path up again within milliseconds. That short wrong answer remains, under [history-8](history-8.md).

Confirming the dentry for an inner component lost: the deferred failure then contradicts the dentries below it, and a call without a next request would get ENOMEM.

## Test

`TestWorkingDirectoryBesidePollers` in `test/conformance`, and `getcwd_fails_after_rename.py`, also with `RENAMER=1`.
