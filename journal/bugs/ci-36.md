# ci-36: a mount missed another client's overwrite of its own append that had not returned

State: open

Fixed for an append that returns within a second of its execution.

## Found by

`TestHistoryOfSharedFilesWithSlowClients` in `.ci/run`, and in 2 of 20 repetitions.

## Symptom

Another client's write to a file's last block had returned. A later `sendfile` of that block gave nothing, or a load gave `EFAULT`. In the two traces that were read, an append by another thread of the reading mount had been in progress for 15 and 65 ms.

## Cause

This is from those traces and the code, which earlier releases share; no run of one was made. The server had executed and answered the append, so the other write was an overwrite, and found no resize to join. But the
appender's kernel raises `i_size` only when the append returns, and that was waiting for a page that a fault had locked.

## Attempts

The server remembers each file's finished extensions for a second, and another session's overwrite of those bytes refreshes the file's readers. The test then failed 0 of 30 repetitions, which is too few to prove the cause.
The table has 4,096 entries, which files share by inode number. An exact fix needs the mount to report that its write has returned.

## Test

`TestOverwriteOfAnotherSessionsFinishedAppendJoinsIt`, whose last assertion is the limit that remains. No script shows that on a mount.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | A client overwrites bytes that another has appended, while that append is held up for over a second, or thousands of other files grow | Until the append returns, `sendfile` and page faults on the appender's workstation miss those bytes | `fstat` first, or a lock |
