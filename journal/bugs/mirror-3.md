# mirror-3: Creates during a catch-up change unrelated files' IDs

State: fixed

## Found by

The mirror tester.

## Symptom

After a catch-up from a promoted primary and a switch, idle files gave ESTALE through open descriptors, and two clients held one `flock`.

## Cause

The copy takes no locks, so it can list a file before it has its ID, or after it has lost it. It then saw the kernel's inode number, which on a promoted primary can be in the ID of another file. Binding it on the standby dropped that file's alias, and no change made the copy visit it again.

## Fix

The source flags an entry whose inode number is in another file's ID, and the copy reads that name again in the next round. If the other file is removed before the check, dropping its alias is harmless. Treating the entry as absent would have silently omitted a file that was created directly in the export; the last round now fails for such a file, and names it.

## Test

`TestCopyOfAFileWithoutItsIDKeepsOtherIDs` and `TestCopyRefusesTwoFilesWithOneInodeNumber` in `internal/mirror/treecopy`.
