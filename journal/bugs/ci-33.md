# ci-33: a rename beside a `stat` of its new name left a working directory under the old path

State: fixed

## Found by

`TestWorkingDirectoryBesidePollers` in `make test` on two CPUs. Its case failed once in 126 further runs there, with a trace of the mount's lookups.

## Symptom

After a rename of a working directory's parent on the same mount, `getcwd` gave the old path.

## Cause

A `stat` had found the directory's dentry under a name that it then lost, and that the next rename gave it again. Its revalidation takes no lock, so its reply came between the server's
execution of that rename and the mount's record of it. The node table thus had the directory under the rename's target, and retired it as the replaced one. The next lookup made a new inode, and
the working directory stayed below the old one, for good.

## Fix

The record of a rename gets the file that the caller's own lookup of the source found, and does not retire that.

## Test

`TestRenameKeepsADirectoryThatALookupHasFoundUnderItsNewName`. The failed case then passed 449 runs on two CPUs.
