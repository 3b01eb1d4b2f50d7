# journal-42: rename gives EISDIR or ENOTDIR for a pair that never existed together

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Also, `O_CREAT` can give ESTALE after two symlink races.

## Cause

The kernel looks the source and the target up separately, and checks their types before the request. It walks a path only twice.

## Attempts

When the types differ, the mount now looks the source up again. If that has changed, it reports no target, so that the kernel sends the rename and the server decides.

An absent target invalidates its dentry, so the wrong error remains for a target that is a working directory, is open or has mounts. `vfs_rename` checks the types through `may_delete_dentry`, without a request.

The `ESTALE` remains too. `do_file_open` repeats a walk once, and a create cannot return a symlink.

## Test

`TestRenameComparesOnlyTypesThatExistedTogether` in `internal/mount/fusefs` covers the fixed part. `TestRetriedCreateDoesNotFollowRemovedSymlink` asserts the `ESTALE`. `rename_compares_types_of_two_moments.py` shows the `EISDIR`, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | Name races between clients | `rename` onto a directory in use can give `EISDIR` for files that never had those names together, and `O_CREAT` `ESTALE` | Repeat the call |
| Directories and names | wrong answer | Another client has just moved a directory in use, and a `rename` would put it below itself | Rarely `ENOTDIR` or `EISDIR`, for `EINVAL` or `ENOTEMPTY` | |
