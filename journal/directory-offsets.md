# Directory offsets

## Problem

A directory offset was the backing file system's own. ext4 hashes names with a
seed for each file system, and XFS uses the entry's address, so two replicas of
one directory have different offsets and orders. A listing that continued after
a failover would repeat some names and miss others.

## Options

| Option | Verdict |
|---|---|
| Give both ext4 file systems one hash seed | Not built: it needs `tune2fs` on an unmounted disk, and does nothing for XFS. |
| The client reads the whole directory at `opendir` | Not built: memory for each descriptor, and `seekdir` on another descriptor, as an NFS or Samba export does, would not work. |
| The client remembers the names that it has returned, and starts again | Not built, for the same reasons. |
| The offset is a hash of the name, and the server sorts | Chosen, for every volume, so that one can gain a standby while it is listed. |

The first plan was xxhash with a secret seed. Users see offsets, and XXH64 can be
inverted for a short name, so a user could recover the seed and create colliding
names, which would loop or hide names in another user's `ls`. The hash is CBC-MAC
with AES instead. An entry carries the offset of the next one, so an accidental
collision could repeat a name at the end of a reply, but not hide one.

The last entry carries the largest offset. The call that follows it, which only
learns that the listing has ended, then reads nothing.

## Large directories

Sorting for every reply is quadratic: a million names take about 1,500 replies.
So the server caches **windows**, each with all names in a range of offsets.

- A mutation marks its names as stale, and the next reader looks them up again.
  The first plan marked them where the path cache drops a name. That precedes the
  directory's lock, so a listing could have consumed the mark before the change.
- Evicting whole listings by age thrashes once they exceed the capacity: each
  reply then costs a scan. Active windows shrink to an equal share instead. With 8
  listings that need 4 times the capacity, there are 48 scans for 1,600 replies.
  It was 97 while windows that had been read to their end kept their share.

The first version scanned until a directory proved to be large, and then scanned
again into a window. That took 3.0 ms for 1,000 names. Now `st_size` decides.

## Measurements

`go test ./internal/volume -run - -bench Listing -cpu 1`: one whole listing in
32 KiB replies, on ext4, with an empty cache and no network. CPU time in three
alternating runs, on an AMD EPYC that other work kept busy.

| Names | The file system's offsets | Hashed offsets |
|---|---|---|
| 3 | 54 to 62 µs | 31 to 35 µs |
| 20 | 68 to 73 µs | 43 to 53 µs |
| 100 | 98 to 138 µs | 105 to 126 µs |
| 1,000 | 1.0 to 1.3 ms | 1.8 to 2.2 ms |
| 100,000 | 101 to 121 ms | 308 to 387 ms |
| 1,000,000 | not measured | 3.9 s (one run, 2 CPUs) |

Small listings gain from the free last call and a smaller buffer. Large ones pay
for the B-tree; buckets by the hash's top bits would be faster, and were not built.

`-bench Removal` unlinks each batch and lists again from the start, as Go's
`os.RemoveAll` does, on tmpfs: 74 µs a name for 100,000 names, and 72 µs for a million.

## Cold and very large directories

At 06d6d31 the first `readdir` of a cold directory with a million names gave `ETIMEDOUT` on a disk with 12 parallel reads of 5 ms, and so did other mounts' calls.
The scan read 13,500 blocks one at a time, under the List lock, with a token, and without a report of progress. Four million cached names took 19.4 s against 2.3 s for one
million, since a window had room for 1.1 million.

| Option | Verdict |
|---|---|
| Stream the file system's order, and map offsets after a failover | Not built. The new primary would need the old one's hash seed, which only the superblock has, and XFS's offsets are addresses. Offsets that clients hold across an upgrade use all 63 bits, so two kinds cannot be told apart |
| Make ext4's hash, with the first primary's seed, the volume's offsets | Not built; it changes stored state. It is the only option that reaches the local time to the first entry, on that one replica |
| Answer "." and ".." at once | It would improve the benchmark, and no program |
| Read the directory's extents ahead through the block device | Built later; see below |
| Scan 16 ranges of ext4's hash in parallel, without the lock | Chosen |

- **No lock.** The window exists before the scan starts, and mutations mark their names in it. `getdents` returns every other name once.
- **Waiting listings hold no token,** and give up their client's read token after 100 ms.
- **A window outlasts the start of its replacement.** If a new listing dropped it after a foreign change, the calls that had waited for it could starve.
- **Names are packed,** in segments of about 700 that are sorted at their first read. A name takes 40 bytes instead of 80, and the collector does not scan them.
- **The capacity is a sixteenth of the memory.** Any fixed one is quadratic beyond some size, and the kernel needs about as much for the directory's blocks.

The first reply now takes 6.1 s on that disk, whose limit for 13,500 random reads is 5.6 s. The local time is 0.06 s, so the aim of twice that is missed.
No call failed, and unrelated ones took at most 7 ms (one run, on four busy CPUs).

Through a mount, a million cached names take 1.2 s and four million 5.3 s, or 0.56 and 2.2 s once they are sorted. The local times are 0.28 and 1.1 s (one run, on the same CPUs).

### Reading ahead

The server has since opened ext4's block device for other reasons, so the scan now first reads the directory's extents from it: 16 reads at a time of up to 256 KiB, across gaps of up to 64 KiB.
The first reply for a million cold names then took 0.36 s against 6.06 s, with a local time of 0.05 to 0.06 s (one run each, on four busy CPUs). That directory was contiguous, and the simulated disk
takes 5 ms for a read of any size. A real disk adds the transfer of 55 MB, and a directory whose blocks are all far apart gains nothing.

**The aim of 0.11 s is still missed.** With every block in memory the first reply takes 0.29 to 0.34 s, because it needs the keyed hash of every name. Only offsets in the file system's own order would avoid that.

### A cheaper scan

"It needs the keyed hash of every name" was a wrong guess: the hash took 5% of the scan. `getdents` took 32%, in parallel. Adding the names to the window took 34%, under one lock, since each went to one of 1,700 growing slices.

| A million names | Before | After |
|---|---|---|
| Segments of 1 MiB of the directory, filled in chunks and split when they are sorted; and reused buffers. In memory, 8 busy vCPUs | 0.46, 0.40, 0.47 s; 403 MB allocated | 0.19, 0.15, 0.22 s; 73 MB |
| Then reads of 1 MiB instead of 256 KiB. Cold, through a mount, the same CPUs | 0.30, 0.29, 0.39 s; 245 reads | 0.20, 0.32, 0.19 s; 125 reads |
| Both, cold, 32 idle vCPUs | | 0.21, 0.19, 0.19 s |

**The aim of twice the local time, which was 0.06 s, is still missed.** The reads alone take 0.05 s on that disk, and the scan cannot begin before them, since ext4's order visits the blocks at random. `getdents` then needs 0.35 CPU-seconds,
and the part under the lock about 0.1 s. Windows that each range fills by itself would remove that part.
