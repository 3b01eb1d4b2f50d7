# storage-10: A restored stage file leaves redo without space

State: fixed

## Found by

The storage tester.

## Symptom

After a staged write, 24 MiB of fsynced writes and a power loss, every start failed with ENOSPC.

## Cause

The removal of a stage was neither logged nor synced, so later writes relied on space that the power loss took back.

## Fix

A descriptor keeps the blocks of a stage or an undo image until its removal is durable, which costs a staged write one more fsync. If the disk may be too full for a redo, recovery first removes the stages that no intent needs, which covers a log of the first release, and borrows the undo reserve, which covers space that another volume or process had freed.

## Test

`TestRedoFitsAfterAStagedWrite` and `TestRedoFitsAfterAnotherProcessFreedSpace` in test/diskfault.
