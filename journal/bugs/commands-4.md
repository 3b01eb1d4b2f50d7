# commands-4: a slow client's large read makes other writes give ENOSPC

State: open

## Found by

The commands and history tester.

## Symptom

One mount read 200 MiB in one call at 100 Mbit/s, and another appended to that file. A write of 413 MiB to another file then gave `ENOSPC` after 351 MiB, although 551 MiB had been free. The read returned the right bytes.

## Cause

A slow read that delays a change continues from a copy, which takes up to half of the free space until the read ends. A write that meets `ENOSPC` neither waits for that copy nor drops it.

## Attempts

No code was changed. Without the copy, a slow read locks its file for the whole transfer. A fix must make every allocating call drop the copies and retry after `ENOSPC`; the reader then repeats its read as after a lost lock.

## Test

`slow_read_causes_false_enospc.py` shows the bug.
