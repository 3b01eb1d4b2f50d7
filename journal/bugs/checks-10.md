# checks-10: repeating an interrupted quota set skips the rest of its walk

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

A directory was created during the first pass of `nelfs quota set`, which was interrupted in its second. The repeated command exited with 0, and that directory had no project, and so no limit.

## Cause

`Set` walks only if the quota's directory lacks the project. That gets it at the end of the first pass, before the later ones find what was created or renamed meanwhile.

## Test

`repeated_quota_set_skips_directory.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | wrong answer | The first `nelfs quota set` of a directory is interrupted after its first pass | Directories that were created during that pass have no limit | `nelfs quota clear`, and set it again |
