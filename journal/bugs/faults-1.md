# faults-1: a retransmitted open leaves a size of zero in the kernel

State: fixed

## Found by

The tester of the core.

## Symptom

The server died between an open with `O_CREAT` or `O_TRUNC` and its reply, and another client appended meanwhile. `pread` then returned the record, and `sendfile` nothing, for seconds or until a `stat`.

## Cause

The reply to the retransmission has the attributes of the first execution. Until then the client had no hold, so the append recalled nothing from it.

## Fix

The mount treats a retransmitted open like one that has missed a recall. A create fetches the size again before its reply. After a truncating open the size is refreshed at once, and the descriptor's first read or close waits for that. The kernel zeroes its size at the end of that open, so a `sendfile` that follows directly is still subject to [journal-13](journal-13.md).

## Test

`TestRetransmittedOpenGetsCurrentSize` failed without the fix, and `TestReplyShowsRetransmission` covers the client. `retransmitted_open_keeps_old_size.py` passes, also with `TRUNCATE=0`.
