# outages-1: an XFS extent size hint loses stores to a mapping

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

In a directory with `extsize 1m` on a nearly full volume, 15 of 44 processes that stored to a mapping exited with 0 and left zeros. On a local disk such a process gets `SIGBUS`.

## Cause

A page takes a whole extent, and the reservation counted 4 KiB.

## Fix

Holes are rounded to the block, ext4's cluster or the hint: see [mapped-space.md](../mapped-space.md).

## Test

`extent_size_hint_loses_stores.py`, and `mappedspace_test.go` in `test/fault`.
