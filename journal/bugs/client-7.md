# client-7: false ENOSPC after O_TRUNC of a file with a dirty mapped page

State: fixed

## Found by

The client tester, and independently the core tester (core-7).

## Symptom

`write`, `msync` and `close` gave ENOSPC on an empty disk.

## Cause

The kernel does not suspend writeback during a truncating open. The server shortens a writeback to the file's size, and the mount took every short count for a full disk.

## Fix

The writeback queue of mount-3 sends the rest of a short write again. That gives either the real error, or a count of zero at the end of the file.

## Test

`TestWritebackBeyondEndOfFileSucceeds` fails if a count of zero is an error.
