# limits-3: two mounts deadlock on their mutation slots, and lose stores

State: fixed

## Found by

The limits tester.

## Symptom

With over 64 writes on each of two clients to files that the other had mapped, the writes timed out and the stores were lost.

## Cause

Each write kept its slot while it waited for the other client's writeback, which needed a slot too.

## Fix

A call that waits for another client gives up its slot, but not a second time, and not beyond the server's memory budget. So a client that has owned pages also keeps one of its 64 slots for writeback, and a writeback that times out is repeated (mount-3).

## Test

`TestWritebackNeedsNoSlotOfAnOrdinaryCall` fails without the reserved slot.
