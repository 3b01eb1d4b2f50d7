# mirror-3: Creates during a catch-up change unrelated files' IDs

State: fixed

## Found by

The mirror tester.

## Symptom

After a catch-up from a promoted primary and a switch, idle files gave ESTALE through open descriptors, and two clients held one `flock`.

## Cause

The copy takes no locks, so it can list a file before it has its ID, or after it has lost it. It then saw the kernel's inode number, which on a promoted primary can be in the ID of another file. Binding it on the standby dropped that file's alias, and no change made the copy visit it again.

## Fix

The standby never drops the alias of a file that it has. It gives the second ID with that inode number a key of its own, until the tracked change replaces the entry. At first the source flagged such entries instead, which failed in a rolling upgrade (upgrade-6).

## Test

`TestCopyOfAFileWithoutItsIDKeepsOtherIDs` and `TestCopyKeepsTwoIDsWithOneInodeNumber` in `internal/mirror/treecopy`.
