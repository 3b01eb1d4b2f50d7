# replicas-10: a standby that lacks the space for one write scans the whole tree

State: open

## Found by

The tester of the replicas.

## Symptom

One write that the standby could not apply caused a scan. Four writers that filled a volume on two equal XFS disks caused three in 40 s.

## Cause

A recovery that ends with `ApplyErr` discards the journal of changes.

## Test

`full_standby_scans_whole_tree.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | error or delay | A standby's disk is full before its primary's | Its catch-up scans every file, and there is one copy meanwhile | Give both disks free space |
