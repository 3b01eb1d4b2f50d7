# commands-4: a slow client's large read makes other writes give ENOSPC

State: fixed

## Found by

The commands and history tester.

## Symptom

One mount read 200 MiB in one call at 100 Mbit/s, and another appended to that file. A write of 413 MiB to another file then gave `ENOSPC` after 351 MiB, although 551 MiB had been free. The read returned the right bytes.

## Cause

A slow read that delays a change continued from a copy, which took up to half of the free space until the read ended.

## Fix

The copy is now in the server's memory, within the limits in [core-5](core-5.md), so it takes neither disk space nor the reader's quota. Dropping a copy on disk at each `ENOSPC` lost: every allocating call would need the retry, and the slow read would start again.

## Test

`TestSlowReadTakesNoSpaceFromWrites` in `internal/server`, and `slow_read_causes_false_enospc.py`.
