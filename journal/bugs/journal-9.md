# journal-9: One failed replay forfeits all writes of a session

State: open

## Found by

The reader of the journal and the documents.

## Symptom

After a restart, another client filled the disk. One file's replay failed, and the acknowledged appends to all other files of that session were dropped too.

## Cause

Recovery frees the space of the writes that it cuts off, nothing kept that space for their replay, and the first failure ended the replay.

## Fix

A failed replay loses only the rest of its file, and the client gives EIO only there. While writers are awaited, for at most 23 s, a write or fallocate waits if it would leave less than 32 MiB for each of them. That wait is the cost, on a nearly full disk only. A reserve file lost, since it gives other clients a false ENOSPC.

The replay of a file can still fail, with EIO, if its owner's quota was used up meanwhile or the standby that took over has less space. The slow reconnection in the report is 13-4.

## Test

`TestFailedReplayLosesOnlyItsFile` and `TestOtherClientLeavesSpaceForAReplay` in test/crash.
