# transfers-4: an upgrade misplaces an io_uring write if another client extends the file meanwhile

State: fixed

## Found by

The tester of large transfers. It was never released.

## Symptom

An 8 MiB write with `O_DIRECT` returned its full count, and the file had the blocks `34567800` for `12345678`. Without `O_DIRECT` the count was short.

## Cause

The handoff dropped the `writeContinuation`. The next part was at the kernel's size, so it was taken for a possible append, and the server refused it. The rest is as in [transfers-2](transfers-2.md).

## Fix

The handoff carries the continuation, and the record of a failed write, which refuses io_uring's repetition and the kernel's truncation.

## Test

`TestSplitRingWriteAcrossHandoff` fails without the fix. `upgrade_misplaces_extending_write.py` passes.
