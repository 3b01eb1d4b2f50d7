# journal-9: One failed replay forfeits all writes of a session

State: open

## Found by

The reader of the journal and the documents.

## Symptom

After a restart, another client filled the disk. One file's replay failed, and the acknowledged appends to all other files of that session were dropped too.

## Cause

Recovery frees the space of the writes that it cuts off, nothing kept that space for their replay, and the first failure ended the replay.

## Attempts

A failed replay loses only the rest of its file, and the client gives EIO only there. While writers are awaited, for at most 23 s, a call waits if it would leave less than 32 MiB for each of them (see [redo-5](redo-5.md)). A reserve file for that purpose lost, since it gives other clients a false ENOSPC.

A replayed write that finds no space is repeated like a redo: without quotas, in ext4's reserved blocks, and then in blocks of the 64 MiB undo reserve. No other call allocates meanwhile.

The unflushed writes of all clients together are limited to 48 MiB, so they fit that reserve, on a full standby too. Beyond that a write waits for a flush.

A replay still gives EIO on a full disk that lacks the reserve: under 144 MiB were free at each start of that replica, or a recovery, an earlier replay or a large overwrite is using it. A program on the server can also take the blocks that the reserve releases. The disk then cannot hold the data. To rule that out, the primary would have to know the standby's free space before it defers a write. The slow reconnection in the report is 13-4.

## Test

`TestReplayUsesTheUndoReserve`, `TestDeferredWritesOfAllClientsFitTheUndoReserve` and `TestOtherClientLeavesSpaceForAReplay` in test/crash. `TestReplayIsExemptFromQuotas` in test/diskfault needs a kernel with quotas; on Linux 6.12 it failed before the fix and passed with it. `TestFailedReplayLosesOnlyItsFile` and `TestDeferredWritesAreReplayedOrReportedOnAFullDisk` assert the EIO that remains; they now remove the reserves first. `local_writer_takes_space_of_replay.py` shows the loss beside a program that keeps the disk full, and is expected to fail.

Reviewed by a developer who did not write it: the assertions are unchanged, and only the set-up removes more space.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | lost data | A restart or failover finds the disk full, and its 64 MiB reserve is in use, never had room, or is taken by a program on the server or a volume that recovered earlier | That file's unsynced appends are lost, with `EIO` | `fsync`; no other writers on that disk |
