# backups-2: an XFS project quota that also covers the state directory blocks recovery

State: fixed

## Found by

The tester of backups. The release has no exemption from quotas at all; cause 2 came with 68db50c.

## Symptom

A project had the tree and its state directory, and its grace period ended while the server was down after a power loss. The volume did not start, with "no space left on device".

## Cause

Recovery adds names below the state directory, and the project's quota refused the block for them:

1. the note that the quotas are suspended, so that no step could be repeated without them;
2. the hidden link of an unlinked or temporary file;
3. an alias note;
4. the note that an append-only flag is cleared, as for the mtime of such a directory.

## Fix

The first note is now a trusted xattr of the progress marker, which `xfs_attr_set` exempts from quotas. The other three steps are repeated without quotas. The hidden link takes the reserve's lock before the file system's, as an undo does, so the deadlock of restores-6 stays impossible.

Options that lost: a note made after the suspension would leave the limits off after a kill in between. Project 0 for the state directory would change the operator's accounting.

By reading, such a quota can still refuse a checkpoint that outgrows its preallocated file, the refill of the reserves after a recovery, and a standby's note for a large write to an append-only file. None of these was tried.

## Test

`TestRedoIsExemptFromTheProjectQuotaOfTheStateDirectory` in test/diskfault needs a kernel with XFS quotas. On Linux 6.12 it, or a draft of it, failed for each of the four causes; it passes with the fix. The link of a temporary file has no test: a case for it passed without the fix too.

`project_quota_blocks_recovery.py` runs on 6.12; `CASE=unlink` shows cause 2.
