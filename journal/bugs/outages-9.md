# outages-9: a store to a partly allocated XFS extent is lost

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

With `extsize 4m` and 2 MiB free, a process stores to the last 128 KiB of an extent whose rest is allocated, and exits with 0. The store is lost. On a local disk it gets `SIGBUS`. Processes that extended a mapped file step by step on a nearly full volume had 25 writebacks refused in 126 runs.

## Cause

The server reserved only the holes of the aligned extent. XFS apparently needs free space for the whole extent, however little of it is a hole.

## Fix

A hole counts as the whole aligned extent that it lies in.

The same check saw two writebacks refused on XFS without a hint. That was [outages-11](outages-11.md).

## Test

`partial_extent_loses_stores.py` failed without the fix.
