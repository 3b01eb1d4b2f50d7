# builds-7: a mount deadlocks in the cgroup v1 memory limit of its programs

State: open

## Found by

The build tester, with linkers and their mount in one memory cgroup.

## Symptom

Calls on the mount block without a timeout, and so does `ps`, until the FUSE connection is aborted. With only the programs in the cgroup, nothing fails.

## Cause

Mapped stores fill the cgroup with pages under writeback. When the mount then needs memory, cgroup v1's reclaim waits for one of them (`try_charge_memcg`, `shrink_folio_list`, `folio_wait_writeback` in the tester's stacks), and only the mount can end that writeback. Cgroup v2 was not tried.

## Attempts

`PR_SET_IO_FLUSHER` on every thread is the kernel's means for a FUSE server to avoid that wait. It needs `CAP_SYS_RESOURCE`, which the development machine lacks (`EPERM`), so it could not be tried, and is not in the code.

## Test

`test/reproductions/mount_deadlocks_in_memory_cgroup.py`, an expected failure. It stalled in 2 of 2 runs, and its control did not.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | error or delay | A mount shares a cgroup v1 memory limit with programs that store to large mappings, as in a container | It deadlocks, and `ps` with it, until its FUSE connection is aborted | Mount outside that cgroup |
