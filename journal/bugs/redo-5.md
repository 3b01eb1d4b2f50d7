# redo-5: On a nearly full disk, a dead writer delays all changes of a healthy mount

State: open

## Found by

The recovery tester.

## Symptom

With 28 MiB free, a writer died together with the server. After the restart, 80 small overwrites on another mount took 34 s, and a create and unlink beside them 23 s. No call failed. This is a regression from the fix of journal-9.

## Cause

`waitForReplaySpace` delays every write while less than 32 MiB for each absent writer is free, also one that allocates nothing. It waits inside a mutation slot, so 64 such writes take all slots of their mount.

## Attempts

None. The wait protects acknowledged writes, and precedes the lock under which an overwrite could be told from an allocation. A fix would have to wait outside the slot.

## Test

None in Go. The script is `replay_space_wait_blocks_mount.py`.
