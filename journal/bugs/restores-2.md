# restores-2: on a full disk, `accept-rollback` and `force-primary` give ENOSPC

State: fixed

## Found by

The tester of restores.

## Symptom

On ext4 the command had destroyed the log by then, so the volume stayed down and no client could free space. On XFS it failed after it had replaced the history.

## Cause

The log's files were truncated and allocated again, which can need one more block. The release has that too. The link `rollback-accepted` can need a directory block, and did not use the reserve.

## Fix

A new log keeps the blocks of the former one, and only voids the headers. If it lacks blocks, as after its deletion, it borrows from the orphans' reserve. So does the link.

## Test

`TestRollbackIsAcceptedOnAFullDisk`, `TestRollbackIsAcceptedOnAFullDiskWithoutALog` and `TestAcceptedRollbackKeepsTheBlocksOfTheLog` in test/diskfault. `full_disk_blocks_forced_promotion.py` passes with both commands on both file systems.
