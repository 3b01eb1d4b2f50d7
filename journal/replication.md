# Mirroring: the data plane

## Problem

A volume must outlive its machine, with open descriptors, inode numbers, replies and locks. The tree is an ordinary ext4 or XFS directory that may already have 5 million files, and it must gain a standby while in use.

## What the standby stores

| Option | Verdict |
|---|---|
| Block replication under the file system | IDs, ctimes and offsets carry over for free. It needs a kernel driver, cannot adopt a tree in place, and mounting after a failover replays a journal with cold caches |
| The same log at the same positions | Witnesses need no mapping. But the standby cannot add records of its own, and its ring must never be fuller than the primary's |
| Its own log, whose records are parts of the primary's | Chosen. Positions count per epoch already, so a promotion only ends the old epoch at the last position received |

A first sketch pinned the standby's ring from each intent to its outcome, as the primary does. The outcome comes later in the same stream, so a full ring would have waited for a record stuck behind it. Unfinished intents went into the checkpoint instead.

The standby applies outcomes, not intents. Execution order differs from intent order, and only the outcome says what a failure or a short write did. It applies them serially, because the progress marker then tells recovery exactly one change that may be partial. Parallel application would need the primary's locks again.

Three things that redo never had to repeat needed work. A synced change keeps the kernel's own mtime, so the outcome now carries it. A stage is not in the log, so it is copied there at its commit. A whiteout and an `O_TMPFILE` take their logged ID. A failed `FALLOC_FL_ZERO_RANGE` on XFS may already have zeroed the range; a resynchronization after each such failure was rejected, since a user at a quota could trigger it at will, and the range is preallocated first instead.

A review found that a failover between two parts of a stage left holes in it, which the commit would have written as zeros. A stage with a hole is now refused, and the client stages again.

## Who grants the lease

A lease from etcd would stop a healthy pair whenever etcd is down. The standby is the only one who can take over, so its promise is enough.

## File IDs

An extended attribute on each file would give the ID of a kernel inode in order with the tree, but not the reverse, and would cost a system call per lookup and per listed entry. The aliases that redo already needed were extended instead: recent changes in memory and in the checkpoint, older ones in bbolt. Moving them there is optional, so a full disk only costs memory. Pebble has checksums, which bbolt lacks, but treats ENOSPC as fatal.

An ID without an alias is taken as a kernel handle. With both replicas on one file system, the primary's IDs therefore opened the primary's own inodes: the catch-up hard-linked its files and moved its directories, and the old primary's recovery then cut acknowledged appends off the new one's file. Every crash test had given each replica its own disk; a test of `volume move` found it. Each replica now XORs a salt into the generations that it reads from its kernel.

## Catching up

| Option | Verdict |
|---|---|
| Keep the log until the standby returns | 64 MiB covers seconds. A spool is unbounded, and an empty disk needs another mechanism anyway |
| Copy, and apply the log to the files that were copied | A rename between a copied and an uncopied directory has no meaning on the copy |
| rsync, then a pause | No file IDs, no orphans; its size and mtime check misses a write followed by `utimens` |
| Copy by file ID in rounds of changed names and ranges | Chosen, for every case. A restarted standby pays a scan of the metadata |

The ctime rule uses each machine's own clock at one shared moment, so skew does not matter; only a clock set back by over a minute does, and then only for a file with equal size and mtime.

Changes are taken every few seconds during the scan, since temporary names would otherwise pile up for days. Tasks carry IDs and never data, so an old read cannot overwrite a newer one from a later round. A write beyond the end marks the range from the old end on: an old disk may have other bytes where the primary has a hole.

Wrong guesses found by the first tests: a queue that popped nil, because `slices.Delete` clears the element before the other operand is read; and position 0 as "not attached", which a volume without records really has.

Found by later tests: a failed `RENAME_WHITEOUT` changes the directory's mtime on ext4; XFS lists each ACL under two names, and removing one removes both; a new directory could be read between its mkdir and the setting of its mtime; a promoted standby counted the old primary's page leases from its own start; and sessions expired while a primary without a lease could hear nobody.

One run of 1,000 failovers stopped a standby with "setxattr had succeeded, and now gives: stale file handle". Reading the code gave a cause, which a unit test confirms. The copy takes no locks, so it can read a new directory, symlink or whiteout before the file has its ID, or a removed file after it has lost it. It then sees the kernel's ID, whose inode number may belong to an older file with an alias. Binding that ID on the standby dropped the older file's alias, and no tracked change brought it back. The source now flags such an entry, and the copy reads the name again in the next round. Treating the entry as absent would have been shorter, but would silently omit a foreign writer's file.

The next long run failed again: two files had new IDs after a promotion. So that cause may not have been the observed one. A standby that crashes in the checkpoint at the end of its catch-up has an alias index that is newer than its checkpoint. The checkpoint's older entries then hid one of a newer alias's two keys. A log replay binds both again, but a copy has no log, and the next copy trusted whichever key it used. Without the ID's key the file gave `ESTALE`, and without the kernel's it changed its ID. Loading a checkpoint now removes such an alias whole.

## On separate machines

Three servers and two clients, installed from the package, with 8 history workers:

| Faults | Calls | Failed | Slowest | Violations |
|---|--:|--:|--:|--:|
| 27 at random: 7 power losses, 4 pauses, 16 partitions (13 one-way); 7 failovers | 469,862 | 0 | 2.2 s | 1 |
| Both clients upgraded, all servers restarted in turn, two switches | 162,290 | 0 | 0.27 s | 0 |
| Each replica's disk at 20 operations a second; a clock one hour ahead; the primary destroyed and replaced | 165,917 | 0 | 8.3 s on the slow disk, otherwise 1.9 s | 0 |

The violation was far from any fault: a stat gave size 0 with the mtime of a concurrent ftruncate. Clock skew was the first guess, and the clients' clocks did differ by more than the 5 ms allowed, but no allowance removed it. It reproduced on an unmirrored volume in 281 of 405 attempts: while a client truncates a file, its kernel answers a stat with the cached size.

A mirrored mutation costs 3 to 4 ms more there, where a round trip takes 2 to 2.5. The rest was not profiled; the path has about seven goroutine handoffs in `net/rpc`. A mkdir could do with one exchange if its intent were flushed locally only, but batches are acknowledged strictly in turn.
