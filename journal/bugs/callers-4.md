# callers-4: an io_uring read overwrites the mapped buffer of a completed read

State: fixed

## Found by

The tester of callers, in the unreleased fix of [mount-1](mount-1.md).

## Symptom

A program that picks its entries through the index array read a range into a mapping, edited that, and read the range again into private memory. The mount stored the data in the mapping too, over the edit.

## Cause

The mount skipped the entries that it had answered, and numbered them as if they were used in turn. It then skipped the pending entry, and took the completed one.

## Fix

No entry is skipped. The mount stores only if all matching entries have one buffer, and no longer trusts io_uring's vectors. Cost: a read whose range is in the ring with another buffer is unprotected again.

Reading the index array lost: a ring without one cannot be told from a program that uses only entry 0.

## Test

`TestRingReadLeavesBufferOfEntryOutOfTurnUnchanged` failed without the fix.
