# queues-1: an io_uring append of 2 MiB adds 3 MiB, and the next write is dropped

State: fixed

## Found by

The tester of the fix of [rings-1](rings-1.md).

## Symptom

After writes of 2 MiB and 1 MiB of zeros in one queue, an `RWF_APPEND` of 2 MiB of zeros added 3 MiB. The next write succeeded, and its bytes were absent. The fix of rings-1 caused it; it was never released.

## Cause

The append's first part could be a later part of the completed write, so it was sent by itself, at the end of the file. Its second part then counted as the start of a new append, and the whole buffer was sent. The rest of that count answered the next write.

## Fix

Once a part that may start an append has been sent by itself, so are all later parts, and only at the end of the file. Another client's append in between makes the write fail or end short ([queues-3](queues-3.md)). A first fix looked for the request's data later in the append's buffer, and widened [queues-4](queues-4.md).

## Test

`TestRingSplitAmbiguity/RepetitiveRingAppendIsSentOnce`, and `io_uring_append_lands_in_part_twice.py`.
