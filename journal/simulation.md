# Deterministic simulation

## Problem

Exactly-once calls, leases, holds and page recalls fail only in rare orders of
events, and their timeouts are 25 and 60 s. Tests through real mounts reach few
of those orders, and cannot repeat one. `test/simulation` runs the real client,
server, volume and log in `testing/synctest`: about six virtual minutes, 35
faults and 6,000 calls for each seed, in about a second of one core.

## One seed, one trace

synctest fixes time, but not the order of woken goroutines, `select` cases,
simultaneous timers or maps, nor `math/rand/v2`, nor the handoff of the
processor during a slow system call.

| Option | Verdict |
|---|---|
| Make the core a state machine with messages in and out | Not built: a rewrite, and the locks and goroutines that it would remove are what needs testing. |
| Inject random sources and sort map iterations in the product | Not built: it leaves the scheduler and `select` random. |
| Patch the Go runtime of the test binary through `-overlay` | Chosen: a few replacements in `runtime_test.go`. |

The patched runtime still shuffles goroutines, cases and timers, from a fixed
generator. Map seeds get a constant and not a draw, because the number of maps
depends on the kernel's inode numbers. Each seed has its own process. A Go
release that moves one of those lines fails the build with its name.

The kernel still supplies inode numbers, generations and file times. With redo,
2 of 50 seeds diverged. The first guess was that these values change the sizes of
log records, so varints are now padded to five bytes; 9 of 200 still diverged.
The cause was the server comparing a file's birth with its own start in whole
real seconds. It now compares nanoseconds, and the harness lets the kernel's
clock tick at each start: 0 of 200. The padding was kept, since a record's size
decides whether a torn batch survives, but its own gain was not measured.

Later 1 of 100 diverged, half of the time, just after a crash. The likely cause
is that a context cancels its children in the order of their addresses. Interface
keys now hash to a constant, and each run has its own tmpfs and so the same inode
numbers. With both, that seed repeated 8 of 8 times, and 0 of 250 diverged.
Generations and file times are still real, so a new divergence most likely means
that the product has begun to branch on them.

Then 1 of 16 diverged in CI, and 1 of 282 in repetitions. A nanosecond field
below 16,384 escaped the padding, so it now starts at 128: 0 of 282. That was
luck, and not the cause.

The next guess was the 64-bit nonces and seals from `crypto/rand`. With the size
of every frame in the trace, 16 of 16 seeds diverged by a byte, and none once that
source was seeded. But 9 of 750 still diverged in their events. A diff of two
traces showed the cause: a write to the first file that was created after a
restart waited for page leases in one run only. The file's birth time was equal to
the volume's start time, or later, depending on whether the kernel's clock had
ticked. The harness let it tick before recovery, and now does so afterwards too.
The quick run compares 16 seeds again; `-seeds 1000` compares 250.

## Mirrored runs

Even seeds have two machines, with the real `replica`, `failover` and `locate`
packages. Only etcd is a model: one record with compare-and-swap, whose writes may
land after their caller has given up. The added faults are one-way partitions among
the replicas and etcd, crashes, pauses and hung disks on either side, planned
switches, erased disks, and clock rates that differ by 9%. Only the primary's
clock jumps, since a standby's promise rests on its own.

That needed three more patches. A goroutine that waits for a mutex counts as idle,
since a standby holds one across disk accesses. File IDs hash by inode number
alone, and gob pads its integers; before the latter, one seed diverged in a catch-up.
3 of 150 mirrored seeds still diverged, each in a catch-up. Maps with pointer keys and
the comparison of ctimes were wrong guesses. The copy took a directory's changed names
in map order, and an orphan's name contains its random generation. Six runs of each of
those seeds gave two distinct traces, and one with the names sorted.
Later one seed diverged in 5 of 11 runs under load, always near its end. The lengths of orphans'
names were a wrong guess: it had allocated 2 GiB, the memory limit, and the collector had
started. With a limit of 4 GiB, 16 of 16 runs were equal.
A server whose clock ran 4.5% slow executed a mkdir 0.1 s after its client had given up, because
the margin of a deadline was a fixed second. It is now 5% of the remaining time.
[failover-tests.md](failover-tests.md) has what these runs found.

## Checks

- Names and data: the Porcupine model of `test/history`.
- Unique appends, up to 80 in flight on a mount: once if acknowledged, at the
  acknowledged offset, never twice, never behind a later call.
- Unique mkdirs against their parent's link count, read by a mount that never mutates.
- Exchanges of two directories against lookups of a four-component path through them.
- Deferred writes of 4 bytes and 256 KiB: a whole prefix survives, with everything synced or seen by another client.
- Locks, orphans and sessions against an independent model of the lease.
- A size, or a read into the page cache, covers every append that has returned. An append under the lock lands at the size that was read under it.
- No client executes a program while another has it open for writing.
- A cached copy of a file is gone before another client's write returns.
- Every call returns within 30 s. In a quarter of the seeds faults last at most
  10 s and do not overlap, and no call may fail at all.
- At the end: all 64 slots work, the lock is free, every file is freed, and no goroutine remains.

Faults start at the nth frame or disk access and not at a time, because calls
are in flight for a tiny share of the time.

## Bugs found

| Bug | Failing seeds | Fix |
|---|---|---|
| A killed mount's delayed Hello ended its successor's session: two lock holders | 42 of 600 | Connections are numbered at accept. |
| After a reconnect, a recall's acknowledgement waited for a retransmitted write, which waited for the recall: 20 s, then ETIMEDOUT | 38 of 400 | Acknowledge during the reassertion. |
| A restarted server ignored its predecessor's page leases | 30 of 1,200 | Writes to older files wait for those clients, 4 s at most. |
| Page holds were returned before the pages were gone | 31 of 600 | Return them afterwards. |
| A reconnection counted as having dropped the pages | 7 of 1,000 | `Hello.HasPages`. |
| A forfeit unblocked files before it was durable, so a crash revived writes that had been seen absent | 2 of 2,500 | Remove the marks after the flush. |

The third to fifth were invisible while the model was too kind: resets reached
clients the instant that the server restarted, and pages were dropped in no time.

## Injected bugs that were not detected

- Removing the wait for overdue mutations survived 2,000 seeds. Every observer
  locked the name or inode, or was failing fast itself. The read-only mount and
  the parent's link count were added, and seed 2 detects it.
- Resending a mutation in a new session survived 2,000 seeds. A lease outlasts a
  call, so such a call is already abandoned and has deadline 0. It was removed from the list.
- Ending the reassertion before a retransmitted create is answered was not
  detected before the search was stopped: the duplicate precedes that frame, so
  the window is tiny. A unit test of the client covers it instead.

## A search that did not end

Seed 568 ended normally, and its history search did not. Six workers each timed
out on an unlinked file. The model then lets any suffix of a descriptor's
unsynced writes be lost, and the outcomes of six files multiply. These workers
defer nothing, so that excuse was also too lenient. Their records now have
`O_SYNC`, and the seed passes the stricter check in seconds.

## Recalls that hid a partition

In seed 795, calls waited through 31.4 s of outage: a one-way partition of 7.7 s,
and then a hung disk. Recalls kept arriving during the partition, so the client
saw no silence, and credited that time at the next progress report. A recall now
ends no silence.

## Not simulated

The tree is on tmpfs and never loses a write, so redo into a tree that lost
changes, and a missing sync of a large write's file, are left to `test/crash`. A paused server's timers keep running. Sockets
have unbounded buffers, and there is no TLS, FUSE, staged write or user other
than root. Requests that grant holds are not duplicated on one connection: TLS
rules that out, and the counts rely on it.
