# sectors-2: A discard file that outlasts its start drops a second batch

State: fixed

## Found by

A tester of log format 2.

## Symptom

The start that uses `discard-batch-POSITION` fails or loses power after it has written the end marker. The next start succeeds, and leaves the file. If the new batch at that position is later the last one, and is damaged, it is dropped with its acknowledged calls instead of being refused. The manual says that the next start removes the file.

## Cause

`Log.recover` removes the file after the end marker, and only if the ring is damaged at its end.

## Fix

`Open` durably removes the file before it changes the ring. After an interrupted start, the operator may have to create it again.

## Test

`TestDiscardFileAfterAnInterruptedStart` in internal/storage/wal.
