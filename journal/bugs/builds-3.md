# builds-3: in a partition, dirty mappings keep the clean pages of other files from being dropped

State: fixed

## Found by

The tester of builds and upgrades.

## Symptom

With dirty pages in over 128 files, 4 to 12 of 20 read-only mappings returned old bytes after another client's write.

## Cause

All drops shared 128 workers, and each drop that waited for a writeback or for a READ kept its worker.

## Fix

100 ms after the end of the page lease or the connection, each file whose drop is unfinished and that cannot have stores gets a second pass, from workers of its own. That pass skips every READ in progress ([builds-4](builds-4.md)), so it never waits for the server. The first drop still decides when a recall is acknowledged.

## Test

`TestPageLeaseEndsBesideUnansweredReads` failed without the fix. `dirty_mappings_keep_stale_pages_in_partition.py` passes.
