# journal-33: one overdue mutation blocks its whole volume

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

New calls wait while a mutation runs past its deadline.

## Cause

No call may observe the tree before the outcome of a call that its client has given up is fixed.

## Attempts

A write, `fallocate` or truncation no longer blocks other files. Those can run long on a healthy disk, and every call that could see them takes the file's lock.

Other mutations still do. Their effect shows without a lock, in a parent's attributes or in the kernel's search of a known path, and they are overdue only if the disk has hung for over 20 s. Locking the parent exclusively would serialize all changes in a directory.

## Test

`TestOverdueMutationBlocksCallsThatCouldMissIt` in `internal/server`. Its `chmod` case asserts what remains. `overdue_chmod_blocks_volume.py` shows it on a frozen disk, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | A freeze, or one change of a name or attribute, lasts over 25 s | That volume's calls time out | Snapshots that take seconds |
