# paths-5: `rm -r` is slow after another client has entered the directories

State: fixed

## Found by

The tester of deep paths.

## Symptom

One client made 400 nested directories with `mkdir` and `chdir`, and left them. `rm -r` then took 15 s on another client, and 1 s on the first.

## Cause

A mount watches a working directory until the kernel forgets it, which takes 10 s or more. Each `rmdir` waited while that mount walked to the directory
from the root, to make `getcwd` fail there. The failed revalidation also read the mounts of every process.

## Fix

The mount first asks the kernel to drop the directory. If its inode is then gone, no program is there, and nothing remains to repair.
The same removal took 1.2 s. Before Linux 6.18, which has `FUSE_NOTIFY_PRUNE`, the walk remains.

## Test

`TestRemovalOfFormerWorkingDirectoryNeedsNoWalk`.
