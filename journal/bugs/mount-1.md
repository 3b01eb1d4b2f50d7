# mount-1: a read into a shared mapping loses pages

State: open

Fixed for `read`, `pread` and their vector forms from a nelfs file. Open for a source that the mount does not serve, and for asynchronous I/O.

## Found by

The mount tester, and independently the history and real-work testers.

## Symptom

`read(source, mapping_of_target)` returned its full count, `msync` succeeded, and pages of the target kept their old bytes. It took only an open or a remote read of the target, or a pause of the server: 72 to 89 of 1,024 pages in each of five copies.

## Cause

`fuse_get_user_pages` pins the buffer of a direct read, and the reply is copied into those pages. `invalidate_inode_pages2` removes pinned pages from the file too.

## Fix

Before it answers a direct read, the mount checks in `/proc/TID/pagemap` that the buffer is private memory. Otherwise it stores the data through the caller's page tables with `process_vm_writev`, and reads it back. The pages are then dirty, and any drop writes them back.

The check is one or two reads from `/proc`. Medians of a 4 KiB `pread`, in two alternating runs on a loaded host: 131 and 112 µs before, 134 and 112 µs after. A read into any shared memory also costs a thread and two copies, which was not measured.

## Attempts

| Option | Why it lost |
|---|---|
| `FOPEN_KEEP_CACHE` and explicit invalidation, with a writeback in place of a reader's recall | `fuse_file_mmap` drops all pages of a file with direct I/O and sends no request. A remote write or a lost connection must drop them too |
| Delay drops while a direct read is in progress | The same, and two mounts that read each other's targets would deadlock |
| Store the data of io_uring reads too | The queue keeps completed entries, so a match can name a buffer that has been freed |

An `O_DIRECT` read from another file system into a mapping of a nelfs file sends the mount no request, so it cannot be protected. Linux AIO was not attempted.

## Test

`TestReadIntoMappingSurvivesDropOfItsPages` failed in all six cases without the fix. `TestSplitReadIntoMappingEndsWithTheSource` checks the offsets of a split read.
