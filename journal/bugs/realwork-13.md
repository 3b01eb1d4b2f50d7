# realwork-13: a read above 1 MiB is torn on XFS

State: open

## Found by

The tester of real programs.

## Symptom

78 of 205 reads of 4 MiB mixed two writes.

## Cause

Each fragment of the read was a call of its own.

## Attempts

A large read is now one atomic call; see [large-files.md](../large-files.md). It can still be torn across a restart or a pause of 5 s, since its first fragments have been delivered and an error would look like the end of the file.

## Test

`TestLargeReadSeesEachWriteWholeOrNotAtAll` and `large_read_is_torn.py` cover the fixed part.
