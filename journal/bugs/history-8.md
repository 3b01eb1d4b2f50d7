# history-8: a renamed working directory keeps its old parent, or getcwd gives ENOENT

State: open

## Found by

The history tester.

## Symptom

Another client moves a working directory to a new parent, while a second process on this mount names it in a call. `getcwd` gives ENOENT and `..` stays the old parent, for good.

## Cause

A lookup that sees the new parent before the refresh does must move the dentry, which can fail with ESTALE. If the kernel would not walk again, the mount gives it a new inode instead, and the working directory keeps the old one, which no refresh finds.

## Attempts

`utime`, `chmod` and the xattr calls were counted among the calls that lock the parent and do not walk again. They no longer are, and `working_directory_detached.py` passes. The bug remains for `mkdir`, `rename`, `link` and `O_CREAT` on the directory's own name, and for any call whose first attempt at the move fails. `getcwd` can also give ENOENT for some milliseconds if a walk through the old name races with the rename.

Never replacing a watched directory's inode would give ESTALE in name races. Not tried: swapping the old inode back in at the refresh.

## Test

`working_directory_detached.py`, which has the fixed trigger.
