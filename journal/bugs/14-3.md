# 14-3: append offsets under a lock are stale

State: fixed

## Found by

The first review of the release.

## Symptom

With over 16 users of a file, 99 of 100 offsets were wrong.

## Cause

The server refreshed at most 16 clients.

## Fix

A lock fetches the current size; see [coherence.md](../coherence.md).

## Test

`TestSizesAreCurrentWithManyClients`, and `append_offset_under_lock.py`.
