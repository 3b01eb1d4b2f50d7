# redo-2: An append above 1 MiB to an append-only file ends mirroring

State: fixed

## Found by

The recovery tester.

## Symptom

After one 3 MiB append to a `chattr +a` file, the standby stopped with "operation not permitted", and so did every later catch-up.

## Cause

The standby opened the file for the write's parts without `O_APPEND`, which the flag forbids. The undo record stayed. Each catch-up first sets the mtime alone of a file with such a record, which the flag forbids too.

## Fix

The standby clears the flag for the open, under a note that restores it after a crash. A catch-up sets both times to the present, which an append-only file allows, and skips an immutable file. Both errors name the file.

## Test

`TestStandbyFollowsALargeAppendToAnAppendOnlyFile` and `TestCatchUpStartsWithTheUndoRecordOfAProtectedFile` in internal/mirror/replica.
