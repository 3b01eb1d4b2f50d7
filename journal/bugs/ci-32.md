# ci-32: `sendfile` had a wrong size after an open with `O_TRUNC` was closed

State: fixed

## Found by

`zero_size_after_truncating_open.py` on a saturated machine: 1 of 200 races.

## Symptom

An append raced with an open with `O_TRUNC` and its `close`. After all three had returned, `sendfile` and `pread` gave different counts.

## Cause

The failed run did not print the counts, and 30,000 races under load did not repeat it. Reading gave three ways, of which the first was reproduced:

1. A scheduled refresh had read the size 7 before the truncation, and its notification reached the kernel after the open had zeroed `i_size`. The append began at 7 for the kernel and at 0
   for the server, so `sendfile` gave 14 bytes of a file that had 7.
2. A refresh could raise `i_size` just before the open zeroed it, and record its confirmation just after the `close` had marked the open as returned. The model then took the size as known, and nothing repaired it.
3. The `close` made only one attempt to confirm the size, which any overlapping request could void.

## Fix

The open's reply waits up to 2 s for a confirmation in progress. A confirmation that began while a reply could still reset the size does not raise the model's minimum. The `close` repeats its attempt for up to 2 s.

With random delays of up to 6 ms around the notification, and a refresh every 12 ms, 285 of 18,250 races failed before, all in the first way, and none of 26,672 afterwards.

## Test

`TestOpenWithTruncationWaitsForAConfirmationInProgress` and `TestExtensionDuringAnOpenWithTruncationIsRepeated`. The third way has none. The window of [journal-13](journal-13.md), before the `close`, remains.
