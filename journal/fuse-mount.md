# The FUSE mount

Decisions in the plain mount. Kernel behavior was read in the source of Linux 6.12 and 7.x, and tested on 7.3 only.

## Our own /dev/fuse loop

go-fuse's server intercepts `.go-fuse-epoll-hack` in node 1, and so does its `ProtocolServer`. We keep the `ProtocolServer` for decoding and rewrite node 1 to 2 in each header.

The second reason is `DrainReleases`. RELEASE is asynchronous, so a lock or an `ETXTBSY` can outlast the `close` that ended it. A marker request through the kernel's FIFO queue (NOTIFY_RETRIEVE) shows that the RELEASE has been read, but not that the worker which read it has got anywhere, and a worker blocked in `read` looks the same as one that has just returned from it. With non-blocking reads under a shared lock, the drain takes the lock, empties the queue itself, and waits for a counter. Asynchronous readahead is off because it delays the RELEASE.

The namespace root was going to be a static FUSE tree. A read-only tmpfs does the same in ten lines with no upcalls.

## Split writes

Options: a server-side append lock across fragments (a dead client would block the file, and a failure leaves half an append); raising `fs.fuse.max_pages_limit` (machine-wide, and still a limit); reading the caller's buffer at the first fragment. We chose the last, for all split writes, since P1 forbids half of any write.

Wrong guess: that a stale record of a split write could not match a later call. When the buffer ends in an unreadable page the kernel stops early, and the next identical `write` has the same registers and starts at the expected offset. It was acknowledged with 0 bytes. The record now covers only the readable part.

`FOPEN_PARALLEL_DIRECT_WRITES` is off: `mmap` waits for parallel writers while it holds `mmap_lock`, which reading their buffers needs (from the source; not reproduced).

## Shared mappings

Recalling pages only after a write loses data: the other client's dirty page is then written back over it. Options:

- Keep a twin of each page and write back only the differences. It doubles the memory, and SQLite's WAL index still would not be coherent. Not built.
- One owner for the pages of a file that is open `O_RDWR`. Built.

The difficulty is that NOTIFY_INVAL_INODE waits for locked pages, and a READ that waits for ownership has its page locked, so two clients deadlock. Answering such READs after a timeout would break the ownership. The invalidation instead skips the ranges of waiting READs, and starts a new pass whenever another arrives; a blocked pass is left to finish by itself.

Two livelocks followed, both found by `TestSharedMappingsOnTwoMountsLoseNoStore`. A client cannot tell whether a recall that overlaps its claim came before or after the grant, so it voids the claim.

| Version | 100 changes of owner, 64 pages, 4 threads |
|---|---|
| Repeat a void claim at once | did not finish in 95 s |
| Random backoff | did not finish in 125 s: the owner's writeback voided every claim, because the size refresh renewed the claimant's hold |
| Backoff, and no renewal during a claim | 11.6 s, on a loaded machine |

Stamping the grant and each recall with the server's clock would remove the voiding and the backoff. It was not needed for correctness and is not built.

A fault and `sendfile` stop at the cached size without an upcall, and only NOTIFY_STORE raises that size. Storing the real last byte could overwrite a newer dirty one, so the notification's data is at address zero: the kernel sets the size and then fails to copy.

## Races that the history checker found

The kernel decides some results from two lookups, as if only its own calls changed the tree.

| Wrong answer | Cause | First fix, and why it was not enough |
|---|---|---|
| Two equal renames both succeed | Source and target lookups find one inode | Remembering the previous lookup; the kernel may look the target up twice, so all lookups of the call are kept |
| `ESTALE` from `mkdir`, `link`, `rename` | `__d_unalias` only tries its locks, and these calls are not repeated or hold the lock | A new inode only for `rename`; then a reply that a local rename had overtaken hid the move (1 in 1.7 million calls) |
| `ENOENT` from `link` | `drop_nlink` on a count that the server had already lowered | Reporting one more during a removal; then the remover's own lookup preceded another client's link (1 in 100,000) |
| `ENOENT` from `chmod` | The directory was replaced between LOOKUP and SETATTR | `ESTALE` once, so that the kernel walks again |

Always giving a moved directory a new inode would be simpler, but `getcwd` inside it would then never recover. Always reporting one link more would lose `IN_DELETE_SELF`. Making the kernel discard GETATTR replies during a removal left `SEEK_END` stale, which the differential test found.

## Gains of two small changes

One client, the server on an ext4 image, no delay; three alternating runs of each binary, with the machine's 32 cores at a load of about 100.

| Change | Measure | Before | After |
|---|---|---|---|
| Marking writes as deferrable | 500 writes of 300 bytes and `close` | 1209, 1436, 1131 ms | 399, 244, 261 ms |
| `st_blksize` 4 KiB to 128 KiB | `cmp` of two 16 MiB files | 4435, 2908, 2680 ms | 367, 323, 289 ms |

A program that seeks through stdio in a large file may now read more for each seek. That was not measured.

## Tests

The tests that hold back replies first ran the mount inside the test process. A page fault in one test blocked the garbage collector and with it the mount, and the process could not exit while its own requests were unanswered. The mount now runs in a child.

A test that cut the power after `close` also passed with `close` and `fsync` disabled, because the log is flushed soon anyway. It was removed.

## A killed mount

The independent check found two faults around a mount's death.

- Its successor detached the dead mount and then mounted a writable tmpfs and the volumes. For up to 70 ms existing files gave ENOENT, and root's `mkdir` succeeded in the tmpfs. The new connections now cover the dead ones.
- A thread inside NOTIFY_INVAL_INODE waits unkillably for its page's writeback, and keeps `/dev/fuse` open, so after SIGKILL the kernel never aborted the connection. A pipe to a watchdog would stay open for the same reason, the kernel's request timeout would also end lock waits, and `umount -f` can expose the empty directory. The watchdog gets the parent-death signal of a locked thread, and writes to the connections' abort files.
