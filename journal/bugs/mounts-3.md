# mounts-3: A one-way partition of a page owner makes other clients wait over 30 s

State: fixed

## Found by

The tester of mounts, with the history checker's long faults.

## Symptom

A client owned a mapped file's pages, and could send to the server but received nothing. On a healthy client, a call that was queued behind a `pwrite` to that file gave `ETIMEDOUT` after 33 to 38 s. The first release took 24 s. No data is affected.

## Cause

The first call waits for 24 s with the kernel's inode lock. The second then sends its request, whose wait time lacks the time behind that lock. It does not fail at once, because `Pending.getExpiry` in internal/state/coherence counts the owner's timeout from the last time that it was heard, which is up to 13 s into the partition.

## Fix

The server notes when a call times out on a recall that is 20 s old, and whose owner is silent. Until that owner's next frame, each call that began at most 4 s before that, or later, fails at once. The script now takes 24.0 s.

Reporting the call's real start from the mount lost: each queued call needs a minimum wait, and those add up. Counting the owner's timeout from the recall lost, since it would also fail calls that are already waiting and can still succeed.

Cost: once one call on the file has timed out, new ones fail although the owner's outage may end within 22 s.

## Test

`TestOwnerThatFallsSilentDuringRecallIsWaitedForOnce` in internal/state/coherence fails without the fix. `one_way_partition_of_owner_exceeds_timeout.py` passes.
