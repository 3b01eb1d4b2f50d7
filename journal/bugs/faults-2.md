# faults-2: after a truncation has timed out, its own mount keeps the old pages

State: fixed

## Found by

The tester of the core.

## Symptom

A truncation on a frozen disk gave `ETIMEDOUT` and was applied. `sendfile` on that mount still returned the old bytes, and after an extension a store wrote 4,095 of them back.

## Cause

The kernel truncates its cache only after a success, and the server recalls only from other clients. With a hung disk the connection lasts, so nothing else dropped the pages.

## Fix

When a write, an allocation or a truncation fails with an unknown outcome, and again when it is settled, the client recalls that file's pages and size from itself. These recalls are overdue, so later replies wait for them. A further change of the file waits for the drop before it is sent.

The end of an outage refreshes the watched directories, and later replies wait up to 2 s for that. Refreshing when a `rename` was settled was not enough: no reply waited for it, and its calls failed while another call was unsettled, so `getcwd` gave the old path.

Dropping the pages inside the truncation lost: the kernel writes no dirty page back until it has ended.

## Test

`TestTruncationWithUnknownOutcomeDropsPagesBeforeNextChange` and `TestAbandonedTruncationIsRefreshedOnceSettled` failed without the fix, as did `TestDirectoriesAreRefreshedAfterLastAbandonedCall`. `timed_out_call_leaves_stale_cache.py` and `timed_out_rename_keeps_old_path.py` pass.
