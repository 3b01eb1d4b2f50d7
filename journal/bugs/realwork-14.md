# realwork-14: ctime is later than mtime after a write

State: open

## Found by

The tester of real programs.

## Symptom

Up to 18 of 300 writes leave different times, which fails Python's `test_posixpath`.

## Cause

The server sets the logged mtime after the write, which stamps the ctime anew.

## Attempts

None yet: there was no time.

## Test

`ctime_differs_from_mtime.py`, which is expected to fail.
