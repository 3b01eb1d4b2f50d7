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

Project IDs were left out at first, because project 7 on the standby's disk may be another volume's. `volume move` then reset 42 to 0 without a word. A catch-up now copies the ID and the flags `S`, `A`, `d` and `P`, XFS's own flags and size hints, and `volume compare` checks them.

- **Another volume's ID** is refused. Before it sets an ID that the replica does not have, the copy reads the projects of all directories on that mount, once. `quotactl` would answer at once, but only with accounting on, and it cannot say whose inodes it counts. `XFS_IOC_BULKSTAT` is faster than the walk, but ext4 lacks it. Two copies that start together see each other through a table in the server.
- **Symlinks and special files** get their project only at their creation. With project 0 in a project's directory, the standby refused a rename that the primary allowed. The copy now removes them when it gives a directory a project, and creates them again.
- **Standbys of 06d6d31** have unchanged files without projects, which the ctime rule would skip. Listings therefore carry the settings, at the cost of an open and an ioctl for each file on both sides. No data is read again.
- Sending the directory's settings with its listing, so that they precede its entries, was built and removed: no test could tell the difference, since each new entry is updated anyway.

What remains: `FS_IOC_FSSETXATTR` raises no fanotify event, so a change on the primary's tree reaches a standby that is in sync only at its next catch-up. Limits that were set on the disk are not copied. `nelfs quota` has neither gap ([quotas.md](../quotas.md)).

## Test

In `internal/mirror/replica`: `TestCatchUpCopiesAppendOnlyAndImmutableFiles`, and those of `project_test.go`. Removing the refusal, the renewal of symlinks or the update of unchanged files fails one each. `failover_drops_project_id.py` passes. `TestVerifyReportsProjectsAndFlags` asserts what remains. No test sets a project on ext4, which needs a kernel with quota formats.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A failover or `volume move` | Quota limits that were set on the server's disk end | Set them with `nelfs quota` |
| Backups, restores and failover | wrong answer | A project ID or inode flag is changed on the primary's tree, and the volume fails over before the standby's next catch-up | Both replicas have the old value | [Run `nelfs volume rescan`](../../docs/guide/mirroring.md#projects) after the change |
