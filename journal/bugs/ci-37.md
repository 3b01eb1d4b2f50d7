# ci-37: a catch-up compared a whole file whose last write preceded the journal's save

State: fixed

## Found by

`TestCatchUpReadsOnlyWhatHasChanged` on ext4, once in `.ci/run`.

## Symptom

After the primary's power loss, the catch-up read the 24 MiB of one appended file, where the test allows a tenth of that. No data was wrong.

## Cause

Since the fix of [mirror-14](mirror-14.md), a file is compared whole if its ctime is not before the time that the journal last stored. That time is from the coarse clock, so a save in the clock tick of a write stores an earlier one.
The journal then counted as idle, and skipped its writes for a minute. A save forced after each append failed 3 of 4 runs.

The test had a second race, which showed with a delay of 100 ms in each save: after a restart, its appends could overlap the survey of the inode table. If a checkpoint had dropped the file from the log, it was compared whole.
That is necessary, since the append's ctime can hide a change that another process made while the server was down.

## Fix

The journal is idle only once it has stored a time after its last change, which costs one more write after a burst. The test waits for the survey, and for the standby to apply its log, before it relies on them. Its limits are unchanged.

## Test

`TestIdleFileStoresATimeAfterItsLastChange` in `internal/storage/changejournal` fails without the fix.
