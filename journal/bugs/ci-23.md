# ci-23: the history of shared files required a size that a paused mount cannot have

State: fixed

## Found by

A run of `.ci/run`, during the stall of [ci-19](ci-19.md).

## Symptom

In `TestHistoryOfSharedFilesWithSilentClients/paused`, `sendfile` gave the end of the file 6 s after another client's append had returned.

## Cause

That is the open bug [journal-15](journal-15.md): the kernel uses its cached size without a request. The test passed because a worker usually blocks on its paused mount, which catches up before it answers. This worker's blocked call was on another file, and such a call waits for only 2 s. That the refresh took longer is inferred from the history. A worker that gets no CPU until its mount has been paused for 3 s would fail the test with any implementation.

## Fix

With silent clients, the checker accepts that symptom and no other: the end of the file, at or beyond the size that the worker has seen, if it has had no reply about that file for 3 s. The product's bug stays open, with `silent_mount_keeps_old_size.py` as its expected failure.

## Test

`TestOnlyOldSizesOfSilentClientsAreRemoved`. `TestEachKindOfReplyFollowsMissedRefresh` checks the order of replies and refreshes.
