# rings-1: an io_uring append is taken for a later part of the previous write

State: fixed

## Found by

The tester of io_uring.

## Symptom

After writes of 2 MiB and 1 MiB at offset 0 from one buffer, a write with `RWF_APPEND` overwrote another client's append. Both succeeded.

## Cause

The completed entry of 2 MiB had the data of the last write, so a later part was expected at 1 MiB. `verifyAppendFlag` cleared the append flag of any request there. The fix of [transfers-7](transfers-7.md), which records the highest end, made that more likely.

## Fix

Beyond the lowest end, `matchContinuation` allows for an append, if the queue has one and the offset may be the file's size. The request is an append if an entry starts with its data and no positioned write has that data at its offset. Otherwise it gets `mustBeAtEnd`: it gives `EOPNOTSUPP` if another client has resized the file, like the remaining case of [transfers-8](transfers-8.md).

## Test

`checkRingAppendAfterUncertainWrite` in `test/conformance`, and `io_uring_append_taken_for_later_part.py`.
