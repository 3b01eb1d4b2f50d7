# limits-8: read returns old data when a recall takes over 20 s

State: fixed

## Found by

The limits tester, and independently the mount tester.

## Symptom

With 128 MiB of dirty pages on another mount, `pread` returned the old byte after 20 s.

## Cause

The kernel writes an invalidated file back one page at a time, each was a mutation with a flush, and the read ignored that its recall had failed.

## Fix

A read whose recall fails gives ETIMEDOUT. During a drop, the mount answers each WRITE at once, and joins adjacent pages into writes of 1 MiB; the recall is acknowledged after the last. Pages that are not adjacent still cost a flush each, so tens of thousands of them can still make a read time out.

## Test

`TestRecallWaitsForJoinedWriteback` fails if each page waits for the server. `TestWaitingCallsDelayNoOtherCall` covers the error.
