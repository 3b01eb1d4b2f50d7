# Upcall transport, polling and bulk transfers

[run-to-completion.md](run-to-completion.md) has what replaced the loops and the polling rule below.

All figures: a C caller, depth 8, one client and server on loopback, a separate machine with 32 vCPUs (AMD EPYC) and
Linux 6.18; the three runs of 0.3 to 0.5 s are listed, or their median. The host was shared, and whole runs drift by 30%,
so only figures of one table compare.

## Roofline

A wake-up across CPUs costs about 40 µs here, and a context switch on one CPU about 3. From the prototypes, an upcall
takes at least 9 µs over io_uring and 22 µs with a spinning `/dev/fuse` reader, and a polled loopback exchange with the
groups and the server's call about 45. That gives 55 to 70 µs for a `stat` under the library, and 135 to 250 through the
mount. **We reach 212 and 860 to 990**, three to six times that. Profiles on a loaded machine put about 40% of both
processes' CPU in context switches and wake-up interrupts. Known and not done: the
server starts a goroutine, and so wakes a thread, for each request; the runtime's monitor thread runs every 20 µs while
readers sit in `poll`; and a forwarded LOOKUP costs 40 to 100 µs where an empty upcall costs 16 to 32.
An untested guess for the last: reading `/proc/TID/syscall` takes the caller off its run queue, so that it wakes on another CPU.

## The /dev/fuse loop

| Loop, with socket polling in all | Empty upcall, µs | `stat`, µs | 32 threads, 1,000/s |
|---|---|---|---|
| Two readers in `poll` (kept) | 54, 28, 34 | 2303, 711, 932 | 2.7, 17.8, 12.0 |
| The same, spinning 100 µs after a reply | 38, 46, 38 | 879, 2049, 982 | 9.3, 16.8, 13.7 |
| Shared epoll, one wake-up per request, spinning | 36, 31, 37 | 900, 761, 882 | 15.4, 12.9, 15.9 |
| Go's poller, spinning | 32, 28, 29 | 797, 902, 785 | 12.0, 9.3, 16.4 |

The two figures above 2,000 fell into the host's busy periods. The guess was that waking two readers for each request was
the waste, and that spinning would give the prototype's 22 µs. Wrong: without spinning the single-wake-up loops take
59 to 80 µs per empty upcall, and the loop with two readers took 22 to 28 before any of this work, with no spinning. Spinning only
brings the others level, at the cost of a CPU. So the loop stayed, with one change: a worker reads the next request
before it rejoins the readers, and replies from its input buffer. Commits b72d6db and 25c2851 add and remove the others.

## io_uring

The kernel has one queue per CPU and connection, and delivers a request on the thread that last submitted its entry.

- *One thread per CPU that handles inline* blocks all volumes on one slow call. Letting another thread take over its ring
  deadlocks when the first is faulting on a caller's page, since the READ may be assigned to its entry.
- *A dispatcher that always hands off* pays two more context switches for each upcall.
- *Chosen:* a dispatcher per CPU owns idle entries; a worker keeps the one entry that it answered. The kernel reuses the
  latest entry first, so a busy volume's requests go straight to the worker.

Traps, from `fs/fuse/dev_uring.c`:

- A newly registered entry does not take a waiting request; only a commit does. Growing a queue therefore needs a request
  of our own, a kick. `NOTIFY_RETRIEVE` makes one without a path or a waiting thread, but Linux 7.3 refuses it on a
  directory (`EINVAL`), hence the probe file, which an inotify watch keeps in memory without blocking `umount`.
- Closing a ring can fail a request with `ECANCELED`, so a worker gives up its entry only on a kick.
- A kick through a new entry overtakes the backlog, so draining releases sends one more kick than there are entries.
- A signal that comes before the request is delivered sends no INTERRUPT, and the retry after `EAGAIN` does not find
  io_uring requests. A lock wait polls its caller's state instead.

| | Empty upcall, µs | `stat`, µs | 8 threads, 1,000/s | 32 threads under the library, 1,000/s |
|---|---|---|---|---|
| `/dev/fuse` (shared epoll) | 36 | 882 | 6.1 | 31.8, 34.1, 36.9 |
| io_uring | 16 | 550 | 9.5 | 4.7, 23.1, 25.3 |
| with `entersyscallblock` (kept) | 18 | 770 | 9.5 | 21.3, 33.7, 28.3 |
| and `SCHED_BATCH` | 21 | 748 | 8.8 | 31.6, 27.8, 30.8 |

A trace showed 57 workers waiting in `io_uring_enter` for 32 Ps, each keeping its P until the monitor took it.
`entersyscallblock` gives it up at once, which helps throughput and may cost single-call latency. `SCHED_BATCH` gained
nothing clear, and on a busy machine `stat` took 1,728 µs instead of 646. The prototype's sixfold throughput did not
appear: a handler that waits for the server is a locked goroutine, and waking it takes two handoffs.

## Polling the socket

The caller reads its own reply through TLS, so neither the reader goroutine nor the caller is woken.

| Change | Before | After |
|---|---|---|
| The client polls: `fstat` | 322 µs | 226 µs |
| The server polls too, with the heap ballast: `fstat` | 226 µs | 168 µs |
| `SO_RCVLOWAT` while polling, so the sender wakes nobody: `stat` under the library | 270 µs | 212 µs |
| Writing inline with several calls in flight: 8 threads under the library | 12,200/s | 11,000/s; dropped |

The last two were measured together; a single caller never has several calls in flight.

## Sequential reads, 1 MiB at a time

| Change | Before | After |
|---|---|---|
| 128 KiB system calls below TLS | 339 MB/s | 312 MB/s |
| Heap ballast (the collector ran at every other frame), with the server polling | 312 MB/s | 487 MB/s |
| Reused read buffers, in a later and slower run | 312 MB/s | 363 MB/s |

Batching alone showed no gain, and the last row is within the noise. Plain Go TLS answering the same requests moved
755 MB/s in that last run, so we are at 48% of it, against a target of 80%. One direct read is in flight at a time, so the
server's `pread` and encoding and the client's two final copies do not overlap the transfer. Splitting a read into
concurrent parts would overlap them, and would let a write land between the parts.

# Second round: no wake-ups across CPUs

The sections above describe the loop up to commit 3c80043. Timers around each stage showed where an upcall's 78 µs went:
12 to 20 µs in the `write` of the reply, which sends the interrupt, about 25 until the caller runs, and the rest in waking
two readers. The handler took 10.

## Prototypes

A C file system that answers at once and reads `/proc/TID/syscall`; µs per upcall of a depth-8 `stat`.

| Loop | Linux 6.18 | Linux 7.3 | 7.3, busier host, 6 µs of work |
|---|--:|--:|--:|
| One reader in `poll` | 78 | 82 | 89–123 |
| One spinning reader, and no sleeping one | 20 | 22 | 34–56 |
| Both pinned to one CPU: the floor | 14 | 12 | |
| The reader moves to the caller's CPU | | 75 | |
| The same, with `SCHED_IDLE` during its `write` | 20 | 13 | 21–26 |
| The same, always `SCHED_IDLE` | 15 | 10 | 19–22 |

Moving alone fails: the caller's CPU is busy with the reader at the wake-up, so `select_idle_sibling` picks another, and the
two chase each other. It treats a CPU with only `SCHED_IDLE` threads as idle. Keeping that policy all the time would let
any other thread starve one that holds the mount's locks.

The first round's spinning could not work, because a second reader stayed in `poll`. Each request woke it, it found the queue
empty inside the kernel, and it slept again without ever returning to spin. An eventfd now fetches it.

## Each change's gain

One run of three alternating rounds; medians. Each row adds to the one above. The second includes the server's change to
execute a call on the goroutine that received it, which took a serial round trip from 100 to 50 µs.

| µs, mount / `nelfs run` | `stat` | `open` + `close` | Render loop | 32 threads | Generated build, s |
|---|---|---|---|---|---|
| 3c80043 | 601 / 201 | 932 / 927 | 4233 / 2234 | 62 / 30 | 4.57 / 3.25 |
| The server, the socket and the library | 462 / 151 | 714 / 761 | 3216 / 1757 | 52 / 25 | 3.53 / 2.48 |
| Spinning readers | 611 / 155 | 633 / 665 | 3386 / 1621 | 51 / 26 | 3.26 / 2.41 |
| The follower (kept) | 423 / 136 | 509 / 486 | 2563 / 1368 | 52 / 25 | 3.10 / 2.32 |
| io_uring instead | 467 / 154 | 513 / 471 | 2846 / 1616 | 52 / 31 | 2.69 / 2.12 |

Spinning readers alone make a serial `stat` slower, against the prototype's promise: with a real handler the caller's vCPU
has halted before the reply. They pay in builds, and the follower needs one to watch the queue. On Linux 7.3 the follower
by itself took `stat` from 670 to 340 µs. The price is CPU: under a serial caller the mount uses 1.95 CPUs instead of 0.93.
In 10 idle seconds it used at most 60 ms, before and after.

- The first follower made `open` slower. While it handled the asynchronous RELEASE, another reader took the caller's next
  request. Other readers now leave a request alone for 40 µs.
- Under strace the caller sleeps elsewhere between calls, and each upcall paid 125 µs for a move. Hence the balance.
- One follower for each of several callers was not built. `/dev/fuse` has one queue, so they would take each other's
  requests. With io_uring a starved `SCHED_IDLE` worker would own an entry, for which requests and sweeps wait.
- **Worse on a full machine.** On 8 CPUs with 7 busy loops, `stat` takes 850, 808 and 788 µs against 733, 605 and 749
  at 3c80043; with 12 loops, 1,085, 971 and 1,356 against 825, 1,045 and 779. The cause was not found: spinning is off
  for 90% of the time with 12 loops.

## When to stop spinning

The load average counts CPUs that a confined process cannot use, so it turned spinning off for good beside other work. A
slow `sched_yield` alone was wrong too: the scheduler stacks compilers on pollers beside idle CPUs, spinning was off for
most of a `-j8` build on 32 CPUs, and that took 2.9 to 3.1 s instead of 2.3. The backoff now needs both signs.

## Several calls on one connection

A round trip took 50 µs alone, 290 among 8 jobs and 610 among 32 threads. `perf record -e context-switches -g` showed why.

| Change | Round trip |
|---|---|
| Pollers and senders take a spin lock before the socket, whose own lock sleeps (8,000 times in 18,000 calls), and `Flush` repeats small writes instead of starting a goroutine | 3 callers: mean 142 → 94 µs. The build: median 200 → 140 |
| `SO_RCVLOWAT` stays set while the server executes | 94 → 91 µs, within the noise |
| Up to 8 server pollers for a connection, which pass each other calls | The build: median 140 → 95 µs, but 32 threads fell from 38,000 to 26,000 calls/s on a noisy host. Before the spin lock it gained nothing. Not committed |

So the limit near 40,000 calls/s of one client is the server, which executes a connection's small reads in batches on about
one core, 28 µs each. Using more pollers only while few calls are in flight is untried, and worth about 5% of the build.
