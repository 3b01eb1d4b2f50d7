# transfers-7: a large io_uring write that crosses the file position is misplaced

State: fixed

## Found by

The tester of large transfers.

## Symptom

After a `write` of 2 MiB, an io_uring write of 4 MiB at offset 0 was short. With `O_DIRECT` it had the full count, and the file had the blocks `34` for `1234`. The first release is correct.

## Cause

`admitWrite` judged each FUSE request as the start of a submission. A later part matches none, so one at the file position was refused as a possible request at offset −1. That refusal set no `writeFailure`, so io_uring's repetition of the rest at the first offset was executed.

## Fix

`matchContinuation` recognizes a later part first, and that needs no check of its offset. Completed entries stay in the queue, so the first part records the lowest and the highest end of the entries that have its data. Between the two, a request is a later part unless an entry starts with its data.

Every refusal of a possible later part now sets `writeFailure`. If the entry was overwritten before the first part, the part at the file position is still refused, as in [13-1](13-1.md), and the count is short but true.

## Test

`TestRingSplitWrites` in `test/conformance`, and `io_uring_write_across_position_is_misplaced.py`.
