# restores-3: a removal in a locked fscrypt directory blocks recovery, or is undone

State: open

The reported case is fixed. The known issue below remains.

## Found by

The tester of restores. The refusal came from the fix of [disks-9](disks-9.md).

## Symptom

A client unlinked a file by its encoded name, and the power failed. The volume stayed down for a key that the call had not needed. With the key it started, and the file was back.

## Cause

Redo required the key for every intent, but an encoded name resolves only without it.

## Fix

Such a removal is `DurableBySync`: it syncs the tree before its reply, so it is never redone. That makes `rm -r` of a locked directory slower by a sync and a log flush for each name.

If it is unfinished at a crash, recovery needs no key. If the key has been added, the file's link count tells whether it ran; otherwise the call gets `ENOENT`, as it would have after the key. For a file with several names the count does not tell, so the call gets `ENOENT` although it may have run.

Finding the plain name by its inode lost: it is ambiguous for hard links in one directory.

## Test

`TestRemovalWithoutTheEncryptionKeySurvivesAPowerLoss` in test/diskfault, and `removal_in_locked_fscrypt_directory_blocks_recovery.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | wrong answer | A server crashes in the removal of a hard-linked file from a locked fscrypt directory, and gets the key before its recovery | `ENOENT`, although the name may have been removed | |
