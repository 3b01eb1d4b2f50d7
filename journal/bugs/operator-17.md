# operator-17: A catch-up erases the tree that was moved away to rescue it

State: fixed

## Found by

The operator tester.

## Symptom

After a forced promotion, the former primary's tree was moved away and a new directory was created. The copy went into the moved tree, and removed the only copy of the lost files.

## Cause

The check for an empty export went by path, and the copy by the descriptor that was opened before the move.

## Fix

The check reads the open directory. A standby whose paths lead elsewhere stops, and its server opens the new directories, so the documented procedure needs no restart.

## Test

`TestCopyLeavesAMovedTreeAlone` in `internal/mirror/replica`.
