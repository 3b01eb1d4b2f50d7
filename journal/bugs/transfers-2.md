# transfers-2: an upgrade from the first release misplaces an io_uring overwrite

State: fixed

## Found by

The tester of large transfers. It was never released.

## Symptom

An 8 MiB write with `O_DIRECT` that spanned the upgrade returned its full count, and the file had the blocks `34567567` for `01234567`. Without `O_DIRECT` the count was short.

## Cause

The next part matched no submission and had no `writeContinuation`, so it was taken for a possible append, and refused since it was not at the end of the file. io_uring then repeated the rest at the first offset.

## Fix

An untracked request that starts no submission is compared with the buffers of the submissions whose range contains it, which restores the continuation.

Executing every such request, as the first release did, lost: an append whose entry has been reused would overwrite another client's data. So if the program has reused the entry, the part is still refused, but the repetition now fails too, and the count is short. With `O_DIRECT`, that descriptor's later io_uring writes give `EIO`, as after any failed part.

## Test

`TestSplitRingWriteAfterHandoffByFirstRelease` fails without the fix. `upgrade_misplaces_io_uring_overwrite.py` passes.
