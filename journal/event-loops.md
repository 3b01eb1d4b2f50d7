# Event loops and the immediate read path

A farm sends nearly all its calls to one or two servers. At 06d6d31 one reached about 160,000 calls/s on 16 cores, with a p99
of 8 to 19 ms at half load. The aim: 250,000 calls/s with a p99 under 1 ms for calls that change nothing, at most 0.42 of the
CPU time for each call, and no case slower.

## The study that decided the design

Xeon guest, Linux 7.3, ext4, loopback, 3 server CPUs; 4,000 connections and users with 16 groups each; 100,000 files at depth 8
with Zipf popularity. The mix was 50% stat, 30% failing open, 5% open and 15% reads of 4 KiB. Differences under 1.5 µs are noise.

| µs per call, saturated | 06d6d31 | Prototype |
|---|--:|--:|
| Send and receive | 6.7 | 6.9 |
| Dispatch, tokens, clocks, metrics | 7.9 | 1.4 |
| Credentials | 6.4 | in the file calls |
| File system calls | 6.1 | 3.1 |
| TLS records | 5.1 | 0.9 |
| passwd, group and fanotify checks | 4.6 | 0.0 |
| Directory cache, key locks, holds, authenticators | 3.6 | 3.1 |
| Allocation, collection, stack growth | 2.9 | 0.0 |
| Scheduler and poller | 2.3 | 0.0 |
| Codec | 1.9 | in dispatch |
| **Total** | **47** | **15.5** |

The limit was 12.3 µs: the same system calls without locks, holds or handles. The CPU time had no single cause. The p99 had
one: 98.7% of the reads over 5 ms fell into the 5.4% of the time around a collection's mark phase.

| Prototype variant | µs per call |
|---|--:|
| epoll, direct AES-GCM, personalities, one change check for each batch | 18.2 |
| A goroutine for each connection | 21.3 |
| Credentials switched and restored; set only on a change | 25.8; 22.2 |
| The change check for each call | 20.2 |
| `crypto/tls` | 19.3 |
| io_uring sockets; UDP | 15.5; 13.4 |
| No key locks and no holds | 13.9 |

On one hot file, `hold` fell from 1.6 to 0.5 million operations a second between 1 and 7 threads, and `keylock` from 5.3 to 0.87.
`crypto/tls` stays, for 1 µs. io_uring sockets gained nothing below saturation, and UDP would need its own retransmission.

## Invariants, and their tests

`make test-injected-bugs` breaks each of them in several ways (`test/simulation/readpathbug_test.go`).

| Invariant | Tests in `internal/server` |
|---|---|
| A loop never waits for a key, token, disk, log or client. `TryRead` completes, or declines without effect | `TestLoopDoesNotWait…`, `TestAlertToStalledClient…`, `TestReadThatNeedsTheDisk…`, `TestUnsettledFile…` |
| The kernel decides each call. A personality stands for exact credentials, and is chosen after the batch's check of the user database | `TestImmediateRepliesEqualThoseWithLocks`, `TestRevocation…`, `TestDroppedGroup…` |
| A result counts only if its name's and inode's versions were current until after its holds were published | `TestOverlapping…`, `TestAbsenceDuringMutation…`, `TestUnlinkAfterValidation…` |
| A connection has one writer at a time, and the lease is checked after a reply is computed | `TestReplyWaitsForLease…`, `TestPipelinedRequests…` |
| `TryRead` allocates nothing | `TestImmediateCallsAllocateNothing` |

A loop does take mutexes whose holders make no blocking call: a hold shard, a descriptor slot, a connection's output queue.
`crypto/tls` allocates two small objects for each read.

## Where the product differs from the prototype

- **A loop is a role, and not a thread.** Passing a mutation or a miss to a worker, and its reply back, costs a serial caller two
  wake-ups. So the loop's goroutine vacates the loop and runs the call. A second epoll instance, armed for one event, wakes a
  successor only if a request arrives meanwhile. That takes two `epoll_ctl` calls, and replaces the watchdog's 1 to 20 ms.
- **Workers write their own replies.** A loop that encrypted 1 MiB replies would delay its other connections by 250 µs each.
- **Backpressure suspends a connection.** A goroutine then reads it with the blocking code, which the simulation uses too.
- **No write below TLS blocks.** `crypto/tls` answers a damaged record with an alert, under the lock of its writer. A client that
  reads nothing and then sends garbage would otherwise have stopped the loop.
- **The user database is still compared with `statx`,** once for each batch. inotify would cost 0.2 µs instead of 2.1, but it
  misses stores through a mapping, and would have widened journal-28 from tmpfs to every file system.
- **A check for reading opens the file** under the personality, since io_uring has no `faccessat`. Without the name's lock, a rename
  could put a device there between the check of the type and that open. So it goes through a private clone of the mount with `nodev`.
  Every other check, and each denial, switches the thread's file system IDs and calls `faccessat2`.
- **A dropped group costs a second lookup** with the claimed IDs, and a check of the directories' versions. Workstations often have
  local groups, so declining those users would have left many on the slow path.
- **Opening by handle has no non-blocking form.** It is tried only for an inode that a call has used in the last 4 to 8 s.
  `cachestat` precedes a read, since `RWF_NOWAIT` may start readahead, and a read that would update the atime is declined.
- **Holds have 32 partitions by session,** allocated at first use. A search skips empty shards without their lock.
- **The heap's headroom follows the request rate,** from 32 MiB to 1 GiB. A fixed `GOGC=800` would multiply the memory of 8 million holds.

A loop can still wait for an inode that was evicted within seconds of its use, for the first read of an ACL that does not fit
into its inode, and for an on-access scanner that intercepts the server's opens.

## What went wrong

- **Revoking a host no longer closed its connections.** `pki` forgets a connection whose descriptor is closed, and moving a socket
  to a loop closes the original. `TestRevokedHostLosesItsMount` found it. The socket's `RawConn` now follows the move, and a close
  below TLS ends the connection, since epoll reports none.
- **The simulation stopped being deterministic.** Whether `TryRead` declines depends on the kernel's caches and on hash seeds, and
  a declined call was answered later than an immediate one. On a stream, the attempt now runs inside the call's own goroutine. For
  the same reason a waiting writer outdates a version too: an attempt succeeds only where a `Read` lock would not have waited.
- **Declining every file that has a mark** made a `stat` of a newly written file slower than before: 120 against 80 µs through
  the library. Marks outlast their flush by seconds. Only a mark that is not yet durable declines now.
- **With every path a miss, the rate halved** (70,000 to 77,000 calls/s against 146,000). The read tokens ran out, so each call suspended its
  connection. One task of a connection may now queue for its token by itself.
- **A cached lookup gives `EAGAIN` whenever any file system on the machine is mounted meanwhile.** The product only declines, but
  tests that required an immediate answer failed beside other tests (3 of 15 runs beside a loop of mounts). They repeat such an attempt.
- **`EPOLLOUT` was always registered.** Each resumption then reported the socket, and woke the successor of a vacant loop for nothing.
- **The study had 3 loops, and hid what 16 share.** On 16 EPYC cores a `stat` took 44 µs beside 20 for a ping, and an `access` 66.
  `RESOLVE_BENEATH`, which was suspected, takes the machine's mount lock in `path_is_under`, and is redundant for a path whose components are all checked.
  The five changes of credentials around `faccessat2` cost the further 22 µs, against 5 on one core.
- **A read without a handle opened its file as root** before the handle was required (paths-1).
- **Twice as many Ps as CPUs,** so that no goroutine waits for a busy loop, was wrong. With all misses a third of the CPU time stayed
  idle, presumably behind preempted lock holders. A loop now yields after it has started a job. The last table has both.

## Results

`nelfs bench server --server-cpus 16` on a 32-vCPU EPYC guest with Linux 6.18, where 06d6d31 takes twice as long as in the study.
Cells list alternating runs. The host was quiet for the first row and the first p99, and often withheld CPUs for the others, so
compare CPU times. The render mix has 1% mutations at about 350 µs each, and reads of 16 KiB.

| µs per call, saturated | Render | `stat` | `access` | Ping |
|---|---|---|---|---|
| 06d6d31 | 103, 99, 101 | 86 (one run) | 85 (one run) | 31 (one run) |
| First version of the loops | 61, 59, 59 | 49, 48, 44 | 75, 72, 66 | 22, 20, 20 |
| Without `RESOLVE_BENEATH`, and with the open on the clone | 56, 57, 63 | 46, 44, 48 | 56, 57, 55 | 23, 23, 22 |
| That without `TryRead` | 177, 117, 111 | | | |
| That with `setfsuid` for personalities | 89, 73, 73 | | | |
| That with a check of the user database for each call | 63, 56; one run was stalled | | | |
| That with one P for each CPU (kept) | 59, 55, 53 | | | |

| Ps for 16 CPUs | Render, 1,000 calls/s | p99 of reads at 180,000/s, ms | All misses, 1,000 calls/s |
|---|---|---|---|
| 06d6d31, in the same runs | 113, 14, 53 | over 1,000 | 127, 135, 110 |
| 32 | 237, 220, 165 | 36, 99, 143 | 31, 77, 83 |
| 20 | 152, 238, 243 | 2,250, 35, 19 | 75, 78, 82 |
| 16, and a yield (kept) | 209, 244, 260 | 23, 10, 15 | 137, 89, 146 |

At 100,000 calls/s the first version had a p99 of 3.2, 1.5 and 1.2 ms, against 166, 25 and 25. With the heap's headroom it was 0.98
against 32, in the one quiet pair of runs. In that pair, with 32 Ps, one caller's median was 41 against 54 µs for a `stat`, 0.66
against 0.96 ms for a mutation (with that day's changes to the log), and **72 against 57 µs for a miss**. Through a mount of 06d6d31,
as root, 15 cases took 0.71 to 1.09 of the time. A slow call of another user also lost the credentials that a secondary
connection's thread had kept, which were worth 11 to 13 µs (server-call-cost.md).

**The targets are missed:** the CPU time is 0.54 of 06d6d31's and not 0.42, and 250,000 calls/s saturate these 16 cores. The
limit there is about 31 µs: a ping, 4 µs of mutations, and 6 µs of file calls from the study. A `stat` still takes 23 µs more than a
ping on 16 cores, and no profile shows why. Removing `RESOLVE_BENEATH` gained nothing measurable, so that guess was wrong. The
suspects are the shared descriptor table and the hot files' dentries. The partitions of `hold` were not measured by themselves.

## Where the slowest 1% comes from

The same guest, on a quiet host. `perf` on the server's 16 vCPUs, and a build that logged each step of a loop that took over 0.6 ms.

**The CPU time has no single cause.** No function has over 3%, and the kernel's spinlocks together have 1.5%. So the suspects above, the descriptor table and the dentries, were a wrong guess.

| Share of the CPUs, saturated | `stat`, 46 µs | Render mix, 56 µs |
|---|--:|--:|
| Encrypt and send, which on loopback includes the peer's receive | 29% | 27% |
| `TryRead`: the opens; `name_to_handle_at`, `statx` and `close`; the rest | 11%; 8%; 11% | 10%; 8%; 13% |
| Receive and decrypt | 12% | 10% |
| Encode the reply | 7% | 6% |
| Calls on goroutines | 0% | 6% |
| Leases, users and authenticators | 6% | 5% |
| Idle | 7% | 5% |

A ping takes 20 µs there, and a `stat` costs more through its 700 bytes of reply as well as its four system calls. A branch-free varint encoder gained nothing measurable, and was not kept.

**The p99 is loops that lose their CPU.** In 2.5 s at 200,000 calls/s, steps of over 0.6 ms added up to 1.9 s, 5% of the loops' time. They took up to 9 ms, and hit lookups, sends and receives in proportion
to their share of the CPU time. With 10 ms of stolen time they were still 1.0 s, and with 13 loops 0.3 s. The guess was that the kernel leaves two loops on one CPU. Waiting for a P after a yield added 0.3 to 0.5 s, and vacant loops 5 ms.

| One run each; p50 and p99 of reads, ms | 100,000 calls/s | 200,000 | 200,000 without mutations |
|---|---|---|---|
| 16 loops, 16 Ps | 0.18; 1.04 | 0.57; 7.8 | 0.34; 3.8 |
| No loop is ever vacant | 0.18; 0.97 | 0.47; 6.9 | 0.29; 3.4 |
| And none polls | 0.18; 0.98 | 0.44; 6.8 | 0.27; 3.2 |
| That with 20 Ps (a faster host) | 0.14; 0.75 | 0.25; 4.5 | 0.18; 1.7 |
| That with 24 Ps, which loops keep, and no yield | 0.15; 0.74 | 0.30; 8.3 | 0.22; 6.5 |
| The same with 13 loops | 0.14; 0.72 | 0.25; 6.2 | 0.21; 5.5 |

**Pinning did not confirm that guess.** In 4550f22a each loop of a busy server had a thread and a CPU, kept its P, and neither yielded nor vacated, beside 8 further Ps. The commit
"Remove the pinning of loops" took it out again. Three alternating runs of 2 s; the host withheld CPUs during the first.

| | 06d6d31 | Pinned | Not pinned (kept) |
|---|---|---|---|
| Render mix, 1,000 calls/s | 103, 124, 133 | 234, 286, 267 | 226, 262, 277 |
| Its µs per call | 109, 100, 96 | 63, 56, 59 | 61, 56, 54 |
| p99 at 100,000 calls/s, ms | 52, 21, 16 | 3.1, 0.88, 0.70 | 2.7, 0.89, 0.87 |
| p50 at 200,000 | | 1.3, 0.23, 0.25 | 2.5, 0.65, 0.50 |
| p99 at 200,000 | | 31, 17, 6.9 | 19, 9.8, 6.7 |
| p99 at 250,000 | | 43, 34, 29 | |
| All misses, 1,000 calls/s | 118, 153, 158 | 90, 114, 113 | 91, 160, 163 |
| One caller's miss, p50 in µs | 60, 60, 55 | 63, 60, 57 (too few calls to pin) | |

So something else takes those CPUs too, and a pinned loop cannot move. Next: trace the scheduler's switches during the stalls, and let an idle loop take a stalled one's connections.
At 55 µs a call, 250,000 calls/s use 86% of 16 vCPUs, where even 16 ideal queues have a p99 near 2 ms. **The targets for the CPU time and the p99 are missed.**

## What the loops answer

`nelfs_server_immediate_calls_total` counts them. In the farm job on 8 mounts it was 87% of 15,948 requests. The others were page reads (4.5%), names that the kernel had not cached (2.7%),
paths through directories that the server had not (1.7%), listings (1.2%) and first reads of a file (1.0%).

- **Symlinks** are answered now. A target outside the inode may need the disk, so it must have been read in the last 4 to 8 s.
- **So is a name below a directory that does not exist,** which every include path produces.
- **Page reads are not.** 720 of 738 exceeded 32 KiB, and a loop that encrypted those would delay its other connections.
- **An absent name no longer switches credentials.** On 16 vCPUs the six system calls and the freeing of their credentials were about a quarter of a miss, by their share of a profile. All misses took 113 to 118 µs before, and 90 with this, in different sessions. The loop opens "directory/." as the user, and the goroutine
  looks the name up with privilege. Looking it up first, and then trying the loop again, would have let the time of an `EACCES` show whether the name exists.

## New calls during a restart

Not improved, and not measured at full size again: that run did not end within the 150 s that it was given. With 500 clients and a million handles on four busy CPUs, the p99 was 36 ms after
a kill and 289 ms after a power loss, and 3 and 10 ms without the first second. So cold caches may matter as much as the number of clients.
