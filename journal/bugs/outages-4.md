# outages-4: a catch-up drops XFS's own inode flags

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

The standby lacked `extsize`, `cowextsize`, `nosymlinks`, `filestream` and `nodefrag`, and `volume compare` called the replicas identical. After a failover, a symlink could be made in a `nosymlinks` directory, and the former primary's catch-up then failed for ever with `EPERM`.

## Cause

Only the flags that both ext4 and XFS have were copied.

## Fix

See [journal-31](journal-31.md).

## Test

`failover_drops_xfs_inode_flags.py`, and `TestCatchUpCopiesTheFlagsAndHintsOfXFS` in `internal/mirror/replica`.
