# replicas-10: a standby that lacks the space for one write scans the whole tree

State: fixed

## Found by

The tester of the replicas.

## Symptom

One write that the standby could not apply caused a scan. Four writers that filled a volume on two equal XFS disks caused three in 40 s.

## Cause

A recovery that ends with `ApplyErr` discards the journal of changes.

## Fix

After `ENOSPC`, the logged changes join the journal without a position, so the catch-up copies them again.

## Test

`full_standby_scans_whole_tree.py`.
