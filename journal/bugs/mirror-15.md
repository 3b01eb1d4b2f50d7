# mirror-15: on ext4 a catch-up changes the project of a special file

State: open

## Found by

The fix of [outages-12](outages-12.md), which covers XFS.

## Symptom

The copy of a symlink or a special file gets its directory's project. `volume compare` does not check it.

## Cause

On ext4, no call before Linux 6.17 reads the project of such an inode.

## Test

None yet.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | On ext4, a catch-up copies a symlink or a special file whose project is not its directory's | After a failover, `link` can give `EXDEV` where the earlier primary allowed it | Use XFS for a mirrored volume with projects |
