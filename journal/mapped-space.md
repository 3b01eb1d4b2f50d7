# Space for stores to shared mappings

## The problem

A linker such as mold sizes its output with `ftruncate`, maps it, closes the descriptor and stores. FUSE has no request for a page's first store, and the writeback comes after the exit status. A local file system reserves the block in `page_mkwrite`, and sends `SIGBUS` if it cannot.

06d6d31 compared one file's pages of zeros with the free space, in the mount. Each mount and file saw the same free space, so 10 of 12 concurrent links of 100 MiB into 260 MiB exited with 0 and were corrupt. On a local disk none was.

## Options

| Option | Why it lost |
|---|---|
| `fallocate` the holes at each READ | Exact, also for quotas and other users of the disk, and it needs no new server. But a READ does not tell a load from a store, so reading a sparse file fills it, and each MiB costs a synced mutation |
| Repeat a refused writeback until there is space | It blocks every call on that file, a truncation too, for an unbounded time |
| Write into ext4's reserved blocks | Redo needs them, and XFS has none |
| The mount asks for credit, 64 MiB at a time | 4,000 SQLite index files would hold 256 GB. Credit that is capped by the file's holes is wrong after the owner's next `ftruncate` or punch |
| Reserve all holes of a file when it gets an owner | A sparse database of 1 TB never fits. It is used only after a restart, when nothing better is known |
| **The server counts the holes in each read of an owner** | Chosen. No further round trip, where 06d6d31 made two for each 64 MiB of zeros. It costs an open, a `statx`, a `FIEMAP` and, for a hole, a `statfs` in each such read, and two atomic additions in each allocating call |

## What makes it work

- **A shortage recalls, and does not refuse.** Most reserved pages of a sparse file may be only loaded. So a call that needs their space has the owners write back and drop their pages, and then the kernel decides. `TestLoadedHolesKeepNoSpace` reads three times the free space through a writable mapping.
- **The waiting call keeps its place.** Its size stays in the pending sum, so the linkers that it recalls cannot reserve the space again first.
- **Only a claim waits.** A READ has its pages locked, and a recall of that file would wait for it. Two faults that each recalled the other's file would deadlock. So an ordinary read fails at once, and the mount repeats a single page's as a claim, whose pages a drop skips.
- **Readahead leaves 1 MiB to faults**, and never recalls.
- **A page can need more than a page.** The first version counted 4 KiB, and a tester's 15 of 44 processes lost stores under XFS's `extsize 1m`. Holes are now rounded to the block, ext4's cluster or that hint. A write computes its exact size only within 8 GiB of a shortage, which is the most that the hint can add.
- **A write can take more than its size.** XFS allocates beyond an appended file's end. A write that leaves the ledger short therefore frees such blocks at once ([outages-11](bugs/outages-11.md)).
- **After a restart, a guess must not take the disk.** The first version reserved all holes of each owned file. One dead workstation with a large sparse file then made every write give `ENOSPC` for its whole lease. The second gave all of them three quarters of the disk's space, the smallest first; a cap for each file lost to ten such files. That left later files without any, so nothing recalled them, and healthy owners lost stores ([readers-3](bugs/readers-3.md)). Now the first shortage recalls all owners, and only those that are silent for 10 s share the three quarters. Logging the reserved size would be exact, at a new record type and a flush for each doubling.
- **One ledger for each file system**, since volumes share disks.
- **A mount of 06d6d31** never gets `ENOSPC` from a read, since it cannot tell the server which processes are exempt. Its reads are counted, except those that it fetches ahead.

## Results

`concurrent_linkers_succeed_on_full_disk.py`, on ext4 with two mounts: with 06d6d31, 2 links exited with 0 and both were corrupt. Now all 12 report the full disk. With 2,000 MiB free, all 12 succeed and are right. The cost in time was not measured.

## What remains

Quotas have the same count for faults; see [quotas.md](quotas.md). A standby's writes on the same disk cannot be refused. See [realwork-3](bugs/realwork-3.md).
