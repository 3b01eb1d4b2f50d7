# mirror-13: A catch-up on XFS fails for ever with "not a directory"

State: fixed

## Found by

CI: `TestFaultsUnderLoad`, after a power loss of both replicas.

## Symptom

Every catch-up failed with `open inode 676561: not a directory`, so the volume stayed on one copy.

## Cause

XFS adds one to the generation of a freed inode that it still has cached. So after a power loss, a regular file can get the inode number and generation of a lost directory. A file ID also has the birth time,
but `OpenFile` compared that only after a successful open, and `O_DIRECTORY` failed first. The journal of changes named the old directory in every attempt; a scan never asks for it.

The logs do not show that inode's history. A real power loss gave the same error for 8 of 8 directories that had taken just-freed inodes. No wrong file was ever opened, since a successful open is checked.

## Fix

After any other error than `ESTALE`, `OpenFile` on XFS checks the file's identity with `O_PATH`. And after two failed catch-ups from the journal in a row, the next one scans.

## Test

`TestLostDirectoryIsGoneAlthoughAFileHasItsHandle` and `TestCatchUpScansAfterTwoIncrementalFailures`, in `internal/mirror/replica`.
