# programs-2: mounts that extend a mapped file with `ftruncate` deadlock for seconds

State: fixed

## Found by

The tester of programs.

## Symptom

Two mounts extended a file under `flock` and stored to its end. One extension took up to 7 s.

## Cause

The cycle of [mapping-13](mapping-13.md). After its own truncation a mount confirms the size with a lookup. The new mtime makes the kernel drop all pages there, and one was locked by a READ that waited for the truncating client. That lookup held the lock that the recall needs.

## Fix

A confirmation ends once the stack of its lookup shows `invalidate_inode_pages2`, which follows the change of the size and discards no store. The longest extension then took 0.6 s with two mounts, and 1.8 s with three, on an overloaded host.

## Test

`TestRefreshDoesNotWaitForLockedPage` failed without the fix. `growing_mapped_file_deadlocks.py` passes.
