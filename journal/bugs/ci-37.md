# ci-37: a catch-up compared a whole file whose last write preceded the journal's save

State: open

## Found by

`TestCatchUpReadsOnlyWhatHasChanged` on ext4, once in `.ci/run`. It passed 38 repetitions afterwards.

## Symptom

After the primary's power loss, the catch-up read the 24 MiB of one appended file, where the test allows a tenth of that.

## Cause

Unknown. Since the fix of [mirror-14](mirror-14.md), a file is compared whole if its ctime is not before the time that the journal last stored. So either the test's save did not advance that time, as it does not
while a survey is due, or the server changed the file's ctime after it.

## Test

The same. Nothing shows it reliably.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A replica loses power soon after a write to a large file | The catch-up can compare that whole file, which takes about 5 s for each GiB | |
