# One flush for each mutation

## Problem

The first design (the tag `baseline`) flushes the intent and then fsyncs the inode: a log flush plus a journal commit, 2.5 ms against 0.8 ms on a journaled image. Replying after the first flush means that a power loss takes acknowledged changes out of the tree, and recovery must put them back with the same IDs and mtimes.

## Finding out what the tree lost

1. **Reconcile to the final state**: compute each touched name's last binding and make it so. It needs no assumption about order, but directories must be parked and moved in a valid sequence, and an intent without an outcome that did reach the disk must not be undone first. It would have been a second implementation of every operation.
2. **An xattr with a sequence number on each inode**, as in Ceph's FileStore. One more system call and journal write on every inode, visible to backup tools, and an unlink has no inode left to carry it.
3. **One marker for the whole tree, committed in order with it.** Both file systems keep a prefix of the metadata changes, so a counter that is updated after each change names the prefix. Beyond it, a change's predecessors have all been redone or were never missing, so the first design's inspection ("does the name exist?") is exact, and the same code serves. Chosen.

The marker is an mtime because utimensat is one small transaction on both file systems. An xattr replacement is several on XFS, a size makes XFS run its truncate path, and atime is changed by readers. Writes do not advance it, since data is checked separately.

First bug: the checkpoint set the marker to "durable position minus one", which on a new log wrapped around and froze it. 128 of the crash scenarios failed, in every mode except "drop all unsynced data".

## Data

Rewriting every logged write is right but changes the ctime of every recent file on a mere kill, which makes a running `tar` fail. Detecting "same mount, page cache intact" was rejected: after a failed writeback the cache holds clean pages that the disk lacks. Recovery computes the expected pages, drops the cache, compares, and writes only what differs.

A long run found old data in a hole on XFS. A power loss after a truncation leaves old bytes beyond the end, in the last block. A later write beyond the end zeroes them only in the page cache, and its size can reach the disk first. Those zeros now count as part of the write.

The first design told whether a chmod was applied by its ctime. That breaks once redo itself advances ctimes, so attribute changes are now simply repeated. It removed 90 lines of inspection.

## File IDs

1. **An ID from the log for every new file, with an index.** Every lookup and every readdir entry pays an index lookup, the index grows with the tree, and it must be writable on a full disk.
2. **The kernel's ID, with aliases only for files that redo made again.** The table is empty until a power loss, and then has at most one sync interval's files. The catch is that the client has seen an ID which the log may lack. For a regular file, O_TMPFILE gives the ID before the intent, and linkat is the logged step. Chosen.

Directories and symlinks cannot be made without a name. Making them in a staging directory and renaming would need the parent's default ACL, setgid bit, project and flags to be imitated. At first they flushed their outcome too; [now they run before their one flush](early-creation.md). A standby's files will all need aliases, so mirroring must move this table from the checkpoint to an on-disk index; `tree.Aliases` is the only code that knows.

Wrong guess: that a kernel ID is never issued twice. ext4 draws generations at random, but XFS adds one to the inode's last, so after a power loss it issues the lost files' IDs again, to other files. The power-loss test through real mounts found it as a directory's mtime landing on a file; the same confusion could have put one file's data in another. Tombstones for lost IDs would grow with every power loss. On XFS the ID now includes 32 bits of the birth time, at the cost of one statx for each open by ID.

## Times

Go's clock runs up to a tick ahead of the kernel's file stamps, so `touch a; mkdir d` could make `d` older than `a`. The intent's time comes from touching a memfd, which is the kernel's own clock, multigrain floor included.

Wrong guess: that a directory could keep the kernel's mtime, logged in the outcome and flushed within 10 ms. The crash test rightly failed: an acknowledged rename's directory mtime changed when power was cut before that flush. Directories now get the intent's time. Plain `max` would let a late change leave the mtime as it was, which hides a new entry from Python's import cache, so a late change takes the next nanosecond and flushes its outcome.

XFS also sets the mtime of a directory that RENAME_EXCHANGE moves to another parent, and ext4 does not. The power-loss history found that time changing in a redo; it is now one of the logged stamps.

## Deferred writes

Executing after the flush, in the background, would turn ENOSPC into an error at close. Executing first needs an undo, and the only undo that needs no logged data is truncation, so only extending writes are deferred. An overwrite takes the one flush.

The mark's end is one record each second for all idle files, and not a call at close. So closing a file whose writes are already durable costs no round trip.

On a nearly full disk a write is synced and removes its mark. The independent check found that a replayed write did so too, after which the server took the later ones for present and acknowledged them. A replay now always keeps the mark. A replay that fails also removes it, and a reset connection would have hidden that error. So a failure now forfeits the session's whole replay, in the log. Reporting it for each file would spare the other files, but on a full disk they fail too. A second power loss between the failure's record and the forfeit's still hid it. The first idea was to put both in one record. The simpler rule is that a write which wrote nothing leaves the mark alone, and that a synced write keeps it too: the replay then starts again after any crash, and needs no special case. The test crashes at `replay-failed`, and failed before this change.

Redo takes changes in the order of their outcomes, so it could come to a create before the concurrent rmdir that had freed the last inode, get ENOSPC, and refuse to start. A reserve of 512 inodes would cost that many creates at each recovery. Instead a creation syncs the tree while fewer than 1,024 inodes are free, as writes do on a nearly full disk.

## Both designs, measured

The first design is commit 86e2383 and the tag `baseline`; 872263c replaced it. `nelfs bench` through a plain mount, one caller, on an idle 32-vCPU machine with a journaled ext4 image; three alternating runs each. Deferred writes were not yet used by the mount, so this is redo alone.

| | fsync for each mutation | Redo |
|---|---|---|
| create, write, close, rename | 5.88, 5.91, 6.14 ms | 3.79, 3.91, 3.94 ms |
| append | 1.43, 1.45, 1.60 ms | 0.81, 0.84, 0.86 ms |
| unlink | 1.78, 1.95, 2.03 ms | 1.32, 1.32, 1.33 ms |
| sequential write | 79, 156, 178 MiB/s | 200, 203, 212 MiB/s |

Each mutation saves 0.6 to 0.7 ms, the journal commit. That is 1.5 to 1.8 times and not the 3 to 5 of the prototypes, because here a round trip through the mount costs about as much as a flush. Deferring then took the append to 0.36 to 0.43 ms, one round trip.

Redo costs recovery time in proportion to the last 5 s of changes, ctimes that advance after a power loss, and a tree that is incomplete between a power loss and the server's next start. We keep redo.

## Large writes

A deferred write's payload went to the disk twice, and filled the log every 32 MiB. Logging a checksum instead would have needed a second kind of durability mark for the client to wait for. Instead the log syncs such files before it writes their outcomes, so a log position keeps its meaning and the client did not change.

512 MiB in 1 MiB writes, commits 421d722 and b7add2f, three alternating runs each:

| | Payload in the log | Not in the log |
|---|---|---|
| Written to the device | 996, 1,025, 1,025 MiB | 515 MiB each |
| Rate | 254, 258, 259 MiB/s | 262, 280, 281 MiB/s |
| p99 of a write | 12.5 to 12.7 ms | 8.7 to 9.8 ms |
| Reading it back | 353, 386, 387 MiB/s | 278, 281, 309 MiB/s |

The disk was not the limit there, so the rate rose by only 8%. The slower read that followed was not explained; the change does not touch reads. The cost is a journal commit in other callers' flushes while a large write is pending.

## Cold caches

After a power loss the redo met one cache miss at a time: 37 s for 6,542 creates on a disk that could have read their directories in 3 s, and the mounts' calls timed out.

| Option | Verdict |
|---|---|
| Apply changes that do not conflict in parallel | The marker tells recovery the one change that may be partial. With several, each would need a note of its own |
| Prefetch in parallel, and apply serially | Chosen, with the standby's `Prefetcher`. A change with warm caches takes a fraction of a millisecond, and the log has at most 16,384 unsynced ones |

With 50,000 directories in one parent the time was CPU, not disk: to open an uncached directory by its handle, the kernel reads its parent until it finds the name. The log has no names of directories, and adding them would
change its format. After a slow open the prefetcher lists a large parent once, and then looks its subdirectories up by name.

A mount learns of the progress through the queue notices of the TLS handshake, which 06d6d31 already takes. The handshake does not name the volume, so the server holds it only while it answers for none.

On [simulated disks](change-journal.md#measurements), after 4 s of creates in 50,000 cold directories. Median (range) of three alternating runs; the number of creates varied from 3,000 to 7,000.

| | 06d6d31 | Now |
|---|--:|--:|
| Seconds until it serves, with reads of 5 ms | 21.3 (19.3–28.3) | 3.0 (2.7–4.1) |
| That, divided by the time that the disk needs for the same reads | 13 (13–14) | 1.6 (1.6–1.7) |
| Seconds with reads of 0.5 ms, and all directories in one parent | not run; 57 in an earlier measurement | 2.4 (2.2–2.6) |
| A standby: creates a second with reads of 5 ms, in percent of unmirrored | 9 (9–12) | 78 (48–82) |

With reads of 0.5 ms the disk needs only 0.3 s, so the serial redo and the start of the process are what remains. The 48% is from the run in which the host was busiest.

In three later runs with reads of 5 ms and 7,000 to 8,300 creates, it served after 5.1 to 5.5 s and after 6.3 to 7.0 s, for two layouts that ran side by side: 100 directories in each parent, and all in one. That is 1.5 and 1.9 to 2.0 times the disk's limit. A waiting call succeeded each time.
