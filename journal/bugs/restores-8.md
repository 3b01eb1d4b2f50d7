# restores-8: writers of another volume on the disk take a replay's space

State: fixed

## Found by

The tester of restores.

## Symptom

After a power loss, jobs on a second volume filled the disk before a live client had replayed its appends to the first. It lost up to 4.8 MiB, with `EIO`, and the undo reserve was empty.

## Cause

The wait that keeps space for replays, and the lock that protects a loan from the undo reserve, covered one volume. Each loan was 1 MiB larger than its write, and the other volume took the rest.

## Fix

Both now cover every volume that the server has on the file system, and what a write leaves of a loan returns to the reserve. So on a nearly full disk, allocations on the other volumes can wait for up to 23 s too.

A volume's claim begins when it has recovered. Until then only its undo reserve protects it.

## Test

`TestOtherVolumeLeavesSpaceForAReplay` and `TestReplayLeavesNoneOfTheUndoReserveFree` in test/crash, and `other_volume_takes_replay_space.py`.
