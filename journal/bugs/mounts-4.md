# mounts-4: calls take many seconds while clients truncate a file that they store to through mappings

State: open

## Found by

The tester of mounts.

## Symptom

Three mounts stored to shared mappings of one file, two resized it, and others wrote to it, linked it or changed its mode. With no fault, single calls took 4 to 16 s, and none failed. Without the truncations none took over 0.2 s. The tester measured up to 49 s, in a load that timed an open, an `mmap` and 30 faults together.

## Cause

Kernel stacks and goroutine dumps show a cycle like that of [mounts-2](mounts-2.md):

1. The owner of the dirty pages is in `ftruncate`, so its kernel writes nothing back (`fuse_set_nowrite`). That call waits for the other mounts' refreshes.
2. On another mount, a READ has pages locked while it waits for that writeback.
3. There an `fchmod`, `link` or `ftruncate` has its reply, and waits for those pages in `invalidate_inode_pages2`.
4. Until that call ends, `mayChangeSize` refuses the refresh, since raising `i_size` could expose a page that the kernel has zeroed.

Only `refreshTimeout` ends the cycle, after 2 s. The owner's next truncation can start it again, and calls that queue for the inode lock or for the pages wait through several cycles.

## Attempts

Neither was kept:

- Failing the readahead that blocks a refresh ([mounts-2](mounts-2.md)) changed nothing here: a truncation still took 8.3 s.
- Letting `mayBeUnapplied` end once the caller is in `invalidate_inode_pages2`, on top of that, shortened the longest truncation to 2.7 s in one run. Other calls still took up to 9 s, and a `sendfile` of 4 MiB 16 s. It also breaks the invariant in resizingreply.go: the zeroed page is still cached then, so zeros could be written back. It would have to record that padding first, as `confirmBlockedRefresh` does.

## Test

`truncations_beside_mappings_stall_calls.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | error or delay | Clients resize a file repeatedly, while they and others store to mappings of it | Calls on that file can take over 10 s | Set the size before mapping it |
