# upgrade-6: A rolling upgrade changes file IDs, and then never gets back in sync

State: fixed

## Found by

The upgrade tester.

## Symptom

After both restarts, idle files had other IDs and a second client got their `flock`. The second catch-up failed for good, and blamed a file that was created directly in the export.

## Cause

The first fix of mirror-3 had the source flag an entry whose inode number is in another file's ID. A primary of the first release flags nothing, and each rolling upgrade copies from one. A file that has lost its alias can keep such a number, which that fix made a permanent error.

## Fix

The standby no longer depends on the source. An inode number has two keys, so binding an ID never drops the alias of a file that exists. A passing duplicate is removed like any file that the source lacks, and a lasting one is mirrored as it is. The copy also binds an alias again if a crash has left only one of its keys.

Asking the source whether the other file exists would have prevented new damage only. Giving a damaged file a new ID on the primary would have ended its locks. Cost: one more lookup for an ID without an alias, on a replica that has aliases.

## Test

`TestCopyOfAFileWithoutItsIDKeepsOtherIDs`, whose source now flags nothing, `TestCopyKeepsTwoIDsWithOneInodeNumber` and `TestCopyRepairsAnAliasWithOneKey` in `internal/mirror/treecopy`.
