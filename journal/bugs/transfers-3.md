# transfers-3: after an upgrade from the first release, an io_uring append overwrites another client's appends

State: fixed

## Found by

The tester of large transfers. The fix of [handoffs-1](handoffs-1.md) caused it, and it was never released.

## Symptom

The first write on an inherited descriptor was an io_uring append of 4 MiB. With `RWF_APPEND`, up to 9 synchronous appends of another client were gone. With `O_APPEND`, the count was 1 MiB.

## Cause

That write was sent request by request, but only a first request was recognized as an append. The others became writes at the kernel's stale offset, or were refused.

## Fix

A request that follows an untracked part of an append is an append too, unless a submission with an explicit offset matches it. If the first request's data is at the start of the buffer and nowhere else in it, no part can have gone to the first release, so the append is sent whole.

Cost: the buffer of that one append is read twice. If its first MiB repeats, it is still sent in parts, between which another client can append.

## Test

`TestRingAppendAfterHandoffKeepsOtherData` fails without the fix. `append_after_upgrade_overwrites_records.py` passes.
