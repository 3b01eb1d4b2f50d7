# mount-9: a file's only writer overwrites its own records while others `stat` it

State: fixed

## Found by

The mount tester.

## Symptom

One process repeated `lseek(SEEK_END)` and `write`, and four called `stat` on the same mount. 56 of 5,046 records were overwritten.

## Cause

A forwarded plan gave the kernel a size from before a write. The plan counted as current if its attributes equalled the node's, and another thread's late reply had restored the old ones.

## Fix

`hasNewerState` also discards a step after any write or confirmation since its request, and `SEEK_END` confirms the kernel's size ([kernel-state-refresh.md](../kernel-state-refresh.md)). The script lost none of 2,019 records, none of 2,622 in the volume's root, and none of 1,159 stores through a mapping.

## Test

`TestForwardedSizeStaysOutdatedAfterAnotherOldReply` fails without the first condition. `TestAppendOffsetsAreExactBesideStats` in `test/fault` runs such a load.
