# ci-38: the reply to a goodbye could be discarded

State: fixed

## Found by

`TestHostCannotUseAnotherHostsSession`, once in `.ci/run`.

## Symptom

The test's client got the end of the stream in place of that reply. A mount ignores the result.

## Cause

`Flush` leaves a reply to a write in progress, such as that of the previous reply. The goodbye's handler then closed the connection, which discards unwritten frames.

## Fix

The handler first waits up to a second for that write.

## Test

`TestGoodbyeIsAnsweredDuringAnotherWrite` in `internal/server` blocks the earlier write, and fails without the fix.
