# caches-5: after concurrent opens, `sendfile` misses an append that has returned

State: fixed

## Found by

A tester who followed a log from several processes.

## Symptom

Four processes on one mount opened a log while another client appended a record. After the append had returned, `sendfile` at that offset returned 0 for some of them: 6 of 52 calls, for a few milliseconds each. There was no fault and no truncation.

## Cause

A recall that finds no handle is acknowledged at once, and leaves an entry in `missedResizes`, since an open in progress may have the earlier size. The first open removed that entry and then fetched the size. The others found no entry, and returned while the kernel still had the old `i_size`.

Two other places removed the entry too early: an open that creates or truncates, and a second recall that found the first open's handle.

## Fix

The entry remains until an open has confirmed the size, or the second recall's refresh has ended. An open that creates or truncates only reads it.

## Test

`TestEveryConcurrentOpenWaitsForMissedResize` holds the first open's confirmation while the second open ends. Its first case failed without the fix, and its case with a second recall failed with only the change to the opens. No test covers the open that creates or truncates. `sendfile_short_after_concurrent_opens.py` is the original workload.
