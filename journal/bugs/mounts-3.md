# mounts-3: A one-way partition of a page owner makes other clients wait over 30 s

State: open

## Found by

The tester of mounts, with the history checker's long faults.

## Symptom

A client owned a mapped file's pages, and could send to the server but received nothing. On a healthy client, a call that was queued behind a `pwrite` to that file gave `ETIMEDOUT` after 33 to 38 s. The first release took 24 s. No data is affected.

## Cause

From reading: the first call waits for 24 s with the kernel's inode lock. The second then sends its request, whose wait time lacks the time behind that lock. It does not fail at once, because `Pending.getExpiry` in internal/server/coherence counts the owner's timeout from the last time that it was heard, which is up to 13 s into the partition.

## Attempts

None, for lack of time. The mount could report the call's real start, which it has since [journal-34](journal-34.md), in the request's wait time.

## Test

`one_way_partition_of_owner_exceeds_timeout.py` shows the bug.
