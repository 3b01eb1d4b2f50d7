# ci-12: a rename between a directory and its descendant gives ENOTDIR or EISDIR

State: fixed

## Found by

`TestAgainstLocalDisk/xfs`, in about 1 of 9 runs under load (`-rapid.seed=92`).

## Symptom

Mount B has directory `h` open, and mount A exchanges it with file `e`. B's `rename("e", "e/g")`, where `g` is a file, gives ENOTDIR. A local disk gives EINVAL. Likewise `rename("e/g", "e")` gives EISDIR in place of ENOTEMPTY. Nothing is renamed in either case.

## Cause

Since b3e7251, a lookup that cannot move the dentry of a watched directory gets an alias inode. This rename looks `e` up twice, and so got two aliases. The kernel finds a loop by comparing dentries, so it missed this one and went on to compare the types.

The directory must be watched while its dentry still has the old name. In the differential test that presumably needs the 1 s tick to begin the watch at about the time of the exchange; that timing was not traced.

## Fix

If the call has got an alias of the ancestor, the mount hides the target, so that the kernel sends RENAME. Hiding alone was not enough: the server also compares types and permissions first. So the mount replaces those errors by EINVAL or ENOTEMPTY. The server still decides whether the rename happens.

A revert lost: it would bring back working directories that no refresh finds.

The wrong error remains possible if the target is a mountpoint, if the call cannot be decoded, if the kernel shows no stacks, or, for a rename onto an ancestor, if both last components are equal or the dentry moves between the two lookups.

## Test

`TestRenameLoopAfterRemoteMove` in test/conformance. It delays the dentry's move by taking the watcher's search permission away. All three cases failed without the fix.
