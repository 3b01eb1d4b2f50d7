# restores-7: a rolled-back disk that is full is served after 4,096 attempts

State: fixed

## Found by

The tester of restores. It is a gap in the fix of [volumes-7](volumes-7.md).

## Symptom

Each refusal of a restored, full XFS disk failed to write its marker. Start 4,096 served the old data.

## Cause

The marker's name needed a block for the state directory.

## Fix

That link borrows from the orphans' reserve.

## Test

`TestRefusalOfAFullDiskOutlastsTheStoredWitness` in test/diskfault. The tester's script restarts a server 4,200 times, which is too slow to keep.
