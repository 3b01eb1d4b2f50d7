# history-12: a size refresh gives up, and mapped stores beyond the old size are lost

State: fixed

## Found by

The history tester. The three further triggers came from reading the fix.

## Symptom

A client overwrote a file's header while another appended. It kept the old size, and a later store to the appended part through a mapping was never written, although `msync` succeeded.

## Cause

The kernel clips writeback to its cached size. The refresh set that size with a lookup, whose reply the kernel discards if a local write overlaps it, and gave up after three tries.

## Fix

A refresh raises the size with `NOTIFY_STORE`, which the kernel never discards ([kernel-state-refresh.md](../kernel-state-refresh.md)). That ended the reported trigger. Three others remained:

| Trigger | Change |
|---|---|
| After its own truncation the mount needs the lookup. That fails during a `fallocate`, or while the volume's root is locked | A failed lookup is followed by the notification |
| The kernel takes the size in a LINK reply unconditionally, which discarded a store | LINK is treated like SETATTR |
| A `chmod` reply lowered the size of a file that was opened meanwhile, and so had no recall | Such a reply is fetched again after any change of the node, not only after a recall |

A refresh that timed out is now repeated too. A `chmod`, truncation or `link` that races with another change of the file takes one more round trip.

## Test

`TestRefreshRaisesSizeDuringOwnAllocation`, `TestLinkReplyKeepsStoreToRemoteAppend` and `TestModeChangeReplyKeepsSizeOfLaterOpen` each failed before their change. `TestStoreToRemoteAppendSurvivesOwnOverwrites` has the reported trigger.
