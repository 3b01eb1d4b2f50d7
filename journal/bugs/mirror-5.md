# mirror-5: A catch-up inflates sparse files

State: fixed

## Found by

The mirror tester.

## Symptom

40 MiB on the primary took 549 MiB on the standby, whose disk then was full.

## Cause

A 64 KiB block was written whole unless it was all zeros.

## Fix

The source splits each block into runs of data and of 4 KiB pages of zeros.

## Test

`TestCatchUpKeepsHolesAndPreallocation` in `internal/mirror/replica`.
