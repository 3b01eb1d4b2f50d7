# checks-8: a file with names in two quotas cannot be renamed inside the first

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

After `nelfs quota set` on two directories that share a file by hard links, a `rename` of it inside the first gives `EXDEV`.

## Cause

An inode has one project, and the second walk takes it from the first quota. A directory refuses to rename a file of another project.

## Test

`quota_set_breaks_rename_of_hard_link.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | error or delay | A file has hard links in two directories that later get quotas | It counts only in the later one, and `rename` in the other gives `EXDEV` | Copy it |
