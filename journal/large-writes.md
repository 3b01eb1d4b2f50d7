# Writes above 1 MiB

## Problem

A large write went to a stage file with `O_DSYNC`, and was then copied into its file. With a standby, the data was written six times: a stage, the log and the file on each side. Eight mounts that wrote 500 MiB each all got `EIO`. A write failed inside preallocated space, and above half of the free space.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Send the parts as separate writes | A crash leaves half a write, and appends interleave. |
| Clone the stage into the file | ext4 cannot, and XFS needs equal alignment. It does not use preallocated space. |
| Punch holes in the stage while copying | It halves the space but not the I/O, and does not use preallocated space. |
| Log the intent, and then receive the data | The intent pins the log while a client uploads, so a paused client would stop every mutation. |
| Write in place, with an undo record | Chosen. |

Where the range is beyond the end or reads as zeros, undoing the write takes no data: truncate, punch a hole and restore the mtime. The undo record is the name of a hard link, so it needs no inode, and the log's format is unchanged.

The price is that the file stays locked during the upload, so a `stat` of that file waits for it. A client that is silent for 5 s loses the lock and starts again.

## Writes that replace data

At first these, writes to setuid and append-only files, and all during a catch-up still used a stage. Atomicity needs the old or the new bytes twice, since client and server can die together. So the question is only how few bytes, and where.

| Option | Assessment |
|---|---|
| Stage the new bytes | A write that replaces one header block needs its whole size. |
| Apply 1 MiB, and return a short count | Atomic, but many programs ignore the count. |
| Use ext4's reserved blocks | XFS has none, and recovery relies on them. |
| Put the parts in the log | A standby would still need a stage, and the write would pin the whole log. |
| Save the old bytes that are not zeros, in a preallocated reserve if the disk is full | Chosen. It has one path for all large writes, and the same image restores privileges. |

An undo rewrites only the pages that differ from the image, so it needs no free block. A standby saves its own image, and cannot wait for the reserve: two overlapping overwrites on a standby with a full disk make it catch up.

A catch-up may copy the parts of a running write. An undo therefore counts as a change, and the last round first undoes the running writes. Waiting for them instead could starve the catch-up.

## The standby

The standby gets the undo record as a first stage part, and writes in place too. A standby of the first release stages that part, and the real first part overwrites it.

## Wrong guess

Recovery first counted an intent without an outcome as a success and did nothing more. Restoring the file's earlier logged writes then cut the new data off again. The crash test "in-place append after a logged write" found it on its first run.

`TestLargeWritesOnAFullDisk` once gave `ENOSPC` inside preallocated space. XFS's background freeing was blamed, and using the reserve first hid the failure. The cause was the undo of the preceding write. It allocated the freed blocks again as one range, from the image's first gap. If a saved extent ends in a zero byte, as in 7% of that test's runs, that gap lies inside written data, and the file kept 73 of its 90 MiB. The undo now goes through all gaps. It knows only the number of blocks, so in a file with both holes and preallocated space they can move to an earlier hole.

## Result

Eight mounts wrote 500 MiB each in one call, to a mirrored volume, with all eleven processes on 3 CPUs. All succeeded, in 56 to 60 s. Meanwhile `stat` of the root on an idle mount had a median of 1.2 ms and a maximum of 116 ms. This is one run, and it includes the [timeouts that follow progress](overload.md), without which no call lasts 60 s.

## A mount that dies

The kernel sends the parts of a write one by one, and hides an error behind the count of the earlier parts. The mount applies the whole write before it answers the first part, so a count never includes a byte that is missing. If it dies while answering the others, the count is too small, and every later call on the descriptor fails, `close` included. Committing at the last part would instead report bytes that were never written. A reply cannot count more than its own part (`fuse_send_write`), and `fuse_direct_io` returns `res > 0 ? res : err`, in 6.12 and 7.3 alike. So after the first reply no event can turn the call into an error. The watchdog could answer the other parts only with a copy of `/dev/fuse`, `FUSE_NOTIFY_RESEND` and the write's state, and not if it is killed too. Larger requests need `fs.fuse.max_pages_limit`, a machine-wide setting that ends at 256 MiB.

## Where the time of a write goes

System calls of the caller, the mount and the server, from `perf record` on five CPUs of a shared Xeon guest with Linux 7.3. Each column is the median write of one run, in µs, on an ext4 image.

| Stage | 1 MiB | 16 MiB |
|---|--:|--:|
| FUSE's copy of the first MiB | 335 | 400 |
| Reading the whole buffer from the caller | | 4,850 |
| The undo record, and the client's query for it | | 2,450 |
| TLS and the sockets; for 16 MiB also the `pwrite`s, which overlap | 860 | 8,850 |
| The checks and the `pwrite` | 390 | |
| Waiting for the disk | | 11,900 |
| Three more syncs and two flushes of the log | | 2,350 |
| The reply; for 16 MiB, FUSE's copies of the other 15 MiB, which the mount discards | 210 | 6,000 |
| **Total** | **1,790** | **36,800** |
| What the target allows, at the local disk's 1,115 and 1,042 MiB/s | 1,200 | 23,600 |

**A write of 1 MiB** passes its stages in turn, since its errors must be exact. Without any time for TLS and the network, it would take 930 µs, so the target leaves 270 µs for 860 of encryption and copies.
That needs four cores on each side, which [gained nothing](large-files.md#writes-over-several-connections) when it was built.

**A write of 16 MiB** is durable when it returns, so the disk's time adds to the rest. Writing to the image directly takes 22 ms for 16 MiB, which is nearly all that the target allows.
Reading the buffer in four concurrent parts raised the rate by 6%: 468 MiB/s (424–562) against 440 (390–510), in ten runs each. Overlapping the disk with the next write would need such writes to be deferred, and was not built.
