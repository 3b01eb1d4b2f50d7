# ci-23: the history of shared files required a size that a paused mount cannot have

State: fixed

## Found by

A run of `.ci/run`, during the stall of [ci-19](ci-19.md).

## Symptom

In `TestHistoryOfSharedFilesWithSilentClients/paused`, `sendfile` gave the end of the file 6 s after another client's append had returned.

## Cause

That is the open bug [journal-15](journal-15.md): the kernel uses its cached size without a request. The test passed because a worker usually blocks on its paused mount, which catches up before it answers. This worker's blocked call was on another file, and such a call waits for only 2 s. That the refresh took longer is inferred from the history; 28 runs with delayed refreshes did not repeat it. Stopping the workers for 4.5 s during the pause gave a violation with the same symptom in one of two runs, as it would with any implementation.

## Fix

The test gives the checker each mount's silences. From 2 s into one until a worker's first reply about the file after its end, the checker accepts the end of the file, at or beyond the size that this worker has seen. The product's bug stays open, with `silent_mount_keeps_old_size.py` as its expected failure.

A first version accepted it after any 3 s without a reply. A developer who did not write it showed that it hid lost stores in the file of fixed size, exempted healthy mounts, and still failed if a worker stalled before it read the clock. A worker that stalls there through the end of the silence can still fail the test.

## Test

`TestOnlyOldSizesOfSilentClientsAreRemoved`. `TestEachKindOfReplyFollowsMissedRefresh` checks the order of replies and refreshes.
