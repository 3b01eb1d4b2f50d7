# mirror-2: A catch-up copies before it frees

State: fixed

## Found by

The mirror tester.

## Symptom

A standby with a disk of the same size ended each attempt with ENOSPC, while it kept files that the primary had removed.

## Cause

The first ENOSPC ended the round, before it removed the detached files. Removed files in directories that the scan had not reached were never freed.

## Fix

A name or range that finds no space is postponed, and the round goes on. After two such rounds a sweep of the standby's tree removes the files that the primary lacks, and empties those that take more space than they do there. The copy fails only after six such rounds. Sweeping before every copy would have doubled each scan. The disk can be full for some seconds before the sweep.

## Test

`TestCatchUpFreesSpaceOnAFullDisk` and `TestCatchUpStartsOnAFullDisk` in `internal/mirror/replica`.

`full_standby_never_recovers.py` needed a larger image. With the undo reserves of two volumes, 1 GiB no longer held the files that remain, and it failed in 4 of 5 runs for that reason.
