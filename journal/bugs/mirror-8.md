# mirror-8: An rmdir on the primary aborts a catch-up

State: fixed

## Found by

The mirror tester.

## Symptom

On ext4 a catch-up ended with "invalid argument", and restarted from the root.

## Cause

A removed directory is no longer hashed, so `lseek` refuses the offset of its listing's next page.

## Fix

EINVAL from a directory without links counts as its removal.

## Test

`TestListingOfARemovedDirectoryEnds` in `internal/mirror/replica`.
