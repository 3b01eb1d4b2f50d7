# redo-5: On a nearly full disk, a dead writer delays all changes of a healthy mount

State: open

The reported case is fixed. The known issue below remains.

## Found by

The recovery tester.

## Symptom

With 28 MiB free, a writer died together with the server. After the restart, 80 small overwrites on another mount took 34 s, and a create and unlink beside them 23 s. No call failed. This was a regression from the fix of journal-9.

## Cause

Every write waited while less than 32 MiB for each absent writer was free, also one that allocates nothing. It waited inside a mutation slot, so 64 such writes took all slots of their mount.

## Fix

The check now runs under the file's lock, and counts only the bytes without blocks. A call that must wait gives up its locks and its slot. A replay may use the undo reserve, so that counts as free space, and two absent writers delay nobody.

What remains is the price of journal-9: with more absent writers, a call that would take the space of their replays waits for up to 23 s.

## Test

`TestWaitForReplaySpaceDelaysOnlyAllocations` in test/crash, and `replay_space_wait_blocks_mount.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Full or damaged disks | error or delay | Several writers die with the server, and the free space plus 64 MiB is under 32 MiB for each | For 23 s after the restart, calls that need new blocks on that disk wait | Keep that space free |
