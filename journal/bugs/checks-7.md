# checks-7: a creation gives EXDEV during the first walk of a quota

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

`open` with `O_CREAT` gave `EXDEV` while `nelfs quota set` gave its directory a project.

## Cause

`prepareCreate` makes the file without a name, with the directory's project at that time, and then waits in the paused log. The batch changes the directory's project, so the link fails.

## Fix

A pause begins only once every admitted mutation has ended, and later ones wait before they prepare anything.

## Test

`create_fails_during_quota_set.py`.
