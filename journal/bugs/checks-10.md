# checks-10: repeating an interrupted quota set skips the rest of its walk

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

A directory was created during the first pass of `nelfs quota set`, which was interrupted in its second. The repeated command exited with 0, and that directory had no project, and so no limit.

## Cause

`Set` walks only if the quota's directory lacks the project. That gets it at the end of the first pass, before the later ones find what was created or renamed meanwhile.

## Fix

The map records that the last pass has ended. Until then each `quota set` walks again, and `quota report` marks the quota.

## Test

`repeated_quota_set_skips_directory.py`.
