# 14-5: silent clients that run a binary fail unrelated calls

State: fixed

## Found by

The first review of the release.

## Symptom

Ten silent clients cost a writer 3 s each, and other calls of its mount failed.

## Cause

The server waited for them in series, under the inode lock.

## Fix

It waits in parallel, once, and without the lock; see [coherence.md](../coherence.md).

## Test

`TestHotFilesWithSilentClients`, and `stopped_executors.py`.
