# journal-31: Inode flags, project IDs and quotas are not mirrored

State: open

## Found by

A review of the journal; the mirror tester reproduced it.

## Symptom

One `chattr +a` or `+i` file made every catch-up fail. Quotas end at a failover.

## Cause

The copy refused such files, since the flags stop even root from changing them. Nothing copies project IDs or quota limits.

## Attempts

The flags are fixed. A round clears them on each file that it changes, and sets the primary's at its end; `volume compare` checks them. Setting all at the end of the copy would have run while the primary waits for the standby.

Project IDs and quota limits are still not copied. Both belong to a file system, which other volumes share. Project 7 on the standby's disk may be another volume's, and the first release's manual lets each server have its own, so a copy would replace working quotas and charge files to the wrong project. So set them on both servers.

That remedy had a bug of its own, which is fixed. A catch-up failed for good with EXDEV if it had to move a file into a project, or out of one while the state directory had another. The file now takes its directory's project. A symlink or special file, whose project no ioctl can set, still fails it on ext4, with the remedy.

## Test

In `internal/mirror/replica`: `TestCatchUpCopiesAppendOnlyAndImmutableFiles` and `TestCatchUpMovesFilesIntoAndOutOfProjects`. `TestCatchUpDoesNotCopyProjectIDs` shows what remains. `failover_drops_project_id.py` shows it after a switch, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A failover | Quotas and project IDs end, since they are not mirrored | Set them on both servers |
