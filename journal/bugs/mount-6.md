# mount-6: a partitioned mount serves stale mapped pages

State: fixed

## Found by

The mount tester.

## Symptom

With over 64 mapped files, or a pending fault, old bytes stayed readable long after the page lease.

## Cause

Each drop waited for the unreachable server, or for a page that an unanswered READ had locked.

## Fix

Drops no longer wait for either; see [coherence.md](../coherence.md).

## Test

`stale_mapping_in_partition.py`.
