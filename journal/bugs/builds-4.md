# builds-4: a pending page fault keeps a file's later pages from being dropped

State: open

Fixed for a partition or a paused server. Open for a mount whose process is stopped.

## Found by

The tester of builds and upgrades.

## Symptom

With one fault pending on a mount that was cut off, a later page of that file returned old bytes after another client's write. The script of [mount-6](mount-6.md) passed only because it faults on the first page, which is dropped last.

## Cause

`invalidate_inode_pages2_range` goes through the pages in ascending order, and waits for the one that the READ has locked. A drop skipped only the READs that wait for another client.

## Attempts

The second pass of [builds-3](builds-3.md) skips every READ in progress, and starts again if a newer one blocks it.

The watchdog of a stopped mount cannot do that: the READ is still in the kernel's queue, so nobody knows its range, and no notification skips locked pages. Bisecting each blocked range would find it, but keeps about 500 threads for each pending fault, and one for each dirty page. It was not built.

## Test

`TestPageLeaseEndsBesideUnansweredReads` failed without the second pass. `pending_fault_keeps_stale_pages_in_partition.py` passes, and `stopped_mount_keeps_pages_behind_fault.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | wrong answer | A mount's process is stopped, and a fault on a mapped file waits for it | That file's later pages return old data until it resumes | |
