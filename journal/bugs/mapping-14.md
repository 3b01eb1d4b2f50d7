# mapping-14: the deadlock of mapping-8 remains beside `fallocate`

State: fixed

## Found by

The mapping tester.

## Symptom

With `posix_fallocate` beside the load of [mapping-8](mapping-8.md), the mapping gave SIGBUS in 7 of 7 runs, and stores were lost in 4.

## Cause

After a `fallocate` the mount took the kernel's size as unknown, so each refresh needed its own lookup and the root's lock. It waited 2 s for that, and the server gave up on the recall that was queued behind it.

## Fix

A successful `fallocate` is recorded like a write to its end, or as no resize with `FALLOC_FL_KEEP_SIZE`. A refresh that has raised the size waits only 1 s for the rest. Two runs had no loss and no call above 0.4 s.

## Test

`TestRefreshAfterOwnAllocationNeedsNoLookup` failed without the fix.
