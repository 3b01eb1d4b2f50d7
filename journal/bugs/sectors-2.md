# sectors-2: A discard file that outlasts its start drops a second batch

State: open

## Found by

A tester of log format 2.

## Symptom

The start that uses `discard-batch-POSITION` fails or loses power after it has written the end marker. The next start succeeds, and leaves the file. If the new batch at that position is later the last one, and is damaged, it is dropped with its acknowledged calls instead of being refused. The manual says that the next start removes the file.

## Cause

`Log.recover` removes the file after the end marker, and only if the ring is damaged at its end. It could remove the file before the end marker, or whenever it exists.

## Test

`TestDiscardFileAfterAnInterruptedStart` in internal/storage/wal asserts the loss.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A start with a `discard-batch` file is interrupted, and the next batch of the log is damaged too | That batch is dropped without an error | Delete the file if it remains after the start |
