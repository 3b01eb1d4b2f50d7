# mount-1: a read into a shared mapping loses pages

State: open

Fixed for `read`, `pread` and their vector forms from a nelfs file, and for io_uring and Linux AIO when the read has an [annotation](../request-annotation.md). Open for a source that the mount does not serve, and for the other asynchronous reads, which [mount.md](../../docs/reference/kernel-state.md#pages) lists.

## Found by

The mount tester, and independently the history and real-work testers.

## Symptom

`read(source, mapping_of_target)` returned its full count, `msync` succeeded, and pages of the target kept their old bytes. It took only an open or a remote read of the target, or a pause of the server: 72 to 89 of 1,024 pages in each of five copies.

## Cause

`fuse_get_user_pages` pins the buffer of a direct read, and the reply is copied into those pages. `invalidate_inode_pages2` removes pinned pages from the file too.

## Fix

Before it answers a direct read, the mount checks in `/proc` that the buffer is private memory. Otherwise it stores the data through the caller's page tables with `process_vm_writev`, and reads it back. The pages are then dirty, and any drop writes them back.

The check is one or two reads from `/proc`. Medians of a 4 KiB `pread`, in two alternating runs on a loaded host: 131 and 112 µs before, 134 and 112 µs after. A read into any shared memory also costs a thread and two copies, which was not measured.

For an asynchronous read, the buffer comes from the annotation. At first it was that of the only submission that could be the request's. The mount stores to it only if it is a shared mapping of a remote file.

## Attempts

| Option | Why it lost |
|---|---|
| `FOPEN_KEEP_CACHE` and explicit invalidation, with a writeback in place of a reader's recall | `fuse_file_mmap` drops all pages of a file with direct I/O and sends no request. A remote write or a lost connection must drop them too |
| Delay drops while a direct read is in progress | The same, and two mounts that read each other's targets would deadlock |
| Store to the newest of several matching entries, or match registered files | A completed read of another file can match, and the store would corrupt its buffer |
| Remember the entries that have been answered | [callers-4](callers-4.md) |
| Refuse an ambiguous read | It would fail programs whose pages nothing drops |
| Report the removal of a pinned page, from a BPF tracepoint | A `write` from a mapping pins pages too, and loses nothing |

An `O_DIRECT` read from another file system into a mapping of a nelfs file sends the mount no request, so it cannot be protected.

## Test

`TestReadIntoMappingSurvivesDropOfItsPages` failed in all six cases without the fix. `TestSplitReadIntoMappingEndsWithTheSource` checks the offsets of a split read. `TestAsynchronousReadIntoMappingSurvivesDropOfItsPages` failed in all five cases without the fix, and `TestRingReadLeavesBufferOfCompletedEntryUnchanged` checks an ambiguous ring.

`direct_read_into_mapping_lost.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | lost data | `O_DIRECT` from another file system, or [io_uring and AIO reads without the annotation](../../docs/reference/kernel-state.md#pages), fill a shared mapping of a nelfs file, while that file is opened, mapped or used elsewhere, or its server is away | Pages of the file are silently lost | Read into private memory, and copy |
