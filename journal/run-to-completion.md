# Run to completion

[CPU workers](cpu-workers.md) have since replaced the followers, the polling readers and FUSE over io_uring.

At c97a7fa a depth-8 `stat` through the mount took 370 µs alone, 790 among five computing callers and 1,480 on a busy
workstation. Three quarters of the mount's CPU time went to polling, sleeping and waking, and the server executed one
connection on about one core. The aim: one thread takes an upcall, makes the call and replies.

"Quiet" is an otherwise idle 32-vCPU EPYC guest with Linux 6.18. "Shared" is a like one with Linux 7.3 and other work, where
runs differ by 30%. Unless a table says otherwise, a figure is one run of 0.5 s, the client has 5 CPUs and the server 3
others. The conditions are **A** one caller, **B** five that compute for 50 µs between calls, **C** those and five busy
loops, and **D** one caller and 80 busy loops. Jobs are those of `nelfs bench --job-size 30`. The library's channel and
cheaper handlers and server calls arrived at the same time, so only rows from one binary show a change by itself.

## Secondary connections (bc21a86)

A session for each connection would break holds. So a secondary connection shares its main one's hold counts and fencing,
and any failure with a call ends both. That needs no second retransmission path. What had relied on a single stream:

- *A recall precedes later replies.* A reply carries the count of recalls, and waits in the client until they have arrived.
- *A ping proves that requests arrive.* With one stream lost, progress reports on the other would have extended a call's
  timeout for ever. Heartbeats are counted against reports and not against time, so a pause of either side loses nothing.
- *A reply usually precedes the next recall.* I judged this harmless, since a recall could always overtake. It is safe, but
  two mounts that shared a writable mapping then made no progress for over 50 s, against 5 s. Claims of pages use the main
  connection again (231621f).
- *The two walks of a link usually ran in order.* The history checker found `EEXIST` from a target that was looked up before
  its source (aae48c4).

Closing a connection to reclaim it would race with a request. A flag in each reply makes the client close it instead.

By itself (shared), this took a library `stat` in A from p50 128 to 95 µs, and **lost half of the rate** with 32 callers on
5 CPUs: 13,000 against 27,000 calls/s. Each call woke two threads where batches had shared them. The changes below brought
that back to 26,000 to 30,000. Limiting the connections to the number of CPUs showed no clear difference.

A simulated delay is added by the calling thread, after the reply has arrived. The two relay goroutines would have hidden the gain.

## One follower for each caller (ca7b590)

`/dev/fuse` has one queue. The first version let a follower read only just after its caller had slept. With four callers,
45% of the requests still went to another caller's follower. Now any reader passes a request to the right follower's mailbox.

| Plain mount, 32 CPUs, quiet; two runs | Build, s | Import, s | Render, s | `stat`, four callers, µs |
|---|---|---|---|--:|
| c97a7fa | 1.72, 1.70 | 1.19, 1.36 | 0.91, 0.87 | 612 |
| Secondary connections, no follower | 1.61, 1.70 | 1.58, 1.67 | 0.96, 0.96 | |
| Followers that only read | 1.45, 1.70 | 1.40, 1.58 | 0.90, 1.03 | 819 |
| Followers with mailboxes (kept) | 1.26, 1.38 | 0.99, 1.00 | 0.66, 0.70 | 531 |
| io_uring, `SCHED_IDLE` during the commit (kept) | 1.28, 1.42 | 1.11, 1.09 | 0.79, 0.80 | 857 |

With only 4 CPUs for the 4 workers, io_uring won: 1.59, 1.01 and 0.68 s against 1.69, 1.79 and 0.99. The idle policy took its
serial `stat` from 1,114 to about 300 µs (shared). The two policy changes are a fifth of a follower's time. Pinning the caller
is cheaper, but a program could see it. Without an idle CPU followers lose (B, shared: 1,043 against 553 µs), so none starts then.

io_uring keeps its dispatcher and workers. A true event loop, which multiplexes several callers' waits on one thread, was not built.

## Sleeping readers (5292d0a)

Readers that sleep in epoll, one woken for each request, were the obvious design for a busy machine, and twice as costly as
the old loop. An interrupt to another vCPU takes about 7 µs to send, and the caller holds the queue's lock meanwhile. Eight of
a `stat`'s nine upcalls need no server, so a worker now wakes nobody until it waits for one.

| No polling, shared | C: µs; CPU µs | 32 callers: calls/s; CPU µs |
|---|---|---|
| c97a7fa | 1,681; 453 | 15,500; 296 (10,000 in most other runs) |
| A wake-up for each upcall | 1,330; 834 | 5,800; 856 |
| Only before a call to the server | 1,297; 581 | 10,600; 380 |
| And the last worker polls for 30 µs (kept) | 1,094; 476 | 11,400; 351 |

## Priority and the polling rule

Polling hides idle time, and the load average includes the pollers. So polling starts after a sample of `/proc/stat` that
shows idle time, and pauses for a sample when it leaves none.

`SCHED_RR` while not polling (ca7b590) was wrong for a Go process. The runtime busy-waits in places, and on one CPU its
sweeper stalled every program for 100 ms. A mount in a loaded test also stalled for 6 s, for which this is the suspected
cause. Nice -20 with a 100 µs slice (e272040) measured the same within the noise, in two runs each (shared): C 1,320 and
1,349 against 1,340 and 1,841 µs, and p50 in D 573 and 569 against 610 and 634.

## Lock convoys

With 32 callers on 32 CPUs the rate stayed near 20,000 calls/s. The suspect was `sync.Mutex`, which after 1 ms hands the lock
from sleeper to sleeper, at two wake-ups each for a locked thread. The first `spin.Mutex` made it worse: 7,500 calls/s
with 72% of the machine idle. Its waiters queued on a `sync.Mutex`, whose `Unlock` yields in that mode, and they called it
while holding the lock (7f31822).

## Result

cc71731 against c97a7fa, quiet, with all changes of that time. Each cell lists three alternating runs.

| Depth-8 `stat` | A, µs | B, µs | C, µs | D, p50 µs | 16 callers, 1,000/s | 32 callers, 1,000/s |
|---|---|---|---|---|---|---|
| `nelfs run`, before | 170, 154, 161 | 316, 317, 296 | 657, 646, 578 | 217, 202, 226 | 23, 25, 25 | 27, 30, 32 |
| `nelfs run` | 79, 76, 78 | 319, 316, 352 | 420, 386, 372 | 116, 125, 118 | 81, 89, 90 | 50, 51, 52 |
| Mount, before | 348, 320, 377 | 680, 764, 782 | 1342, 1585, 1589 | 493, 434, 470 | 16, 15, 16 | 18, 18, 18 |
| Mount | 270, 277, 275 | 708, 763, 759 | 1235, 1519, 1482 | 689, 596, 641 | 10, 14, 16 | 15, 18, 20 |
| Mount, io_uring | 320, 294, 306 | 637, 529, 556 | 822, 1577, 863 | 289, 300, 232 | 25, 28, 30 | 30, 33, 34 |

In the last two columns and the jobs, client and server share all 32 CPUs. Each of 32 library callers' calls costs the client 420 µs of CPU time.

| Build, import, render; s | Mount, before | Mount | `nelfs run`, before | `nelfs run` |
|---|---|---|---|---|
| No delay; medians of three | 1.56, 1.17, 0.82 | 1.08, 0.91, 0.61 | 1.14, 0.70, 0.69 | 0.72, 0.46, 0.42 |
| 100 µs; one run | 2.24, 1.87, 1.21 | 1.39, 1.18, 0.71 | 1.72, 1.29, 0.91 | 0.98, 0.72, 0.62 |
| 200 µs; one run, near 5292d0a | 2.55, 2.09, 1.42 | 1.83, 1.43, 0.99 | 1.97, 1.46, 1.17 | 1.22, 0.92, 0.74 |

The delayed rows flatter the change, since only the old path pays for the relay goroutines.

**Most targets are missed.** B did not improve, nor did the mount over `/dev/fuse` under any load, and 32 callers reach a
fifth of 250,000 calls/s. No lock of ours was left in the mutex profile, which does not see `spin.Mutex`, and `GOGC=1000`
changed nothing.

The best lead is the server's Ps. Its threads that sleep on secondary connections must give theirs up, and it stops polling
when they run out. With `GOMAXPROCS=24` on its 3 CPUs (shared, two runs), 16 library callers on 4 CPUs went from 21,000 and
26,000 to 45,000 and 44,000 calls/s, and four computing callers from about 140 to 100 µs. It is not done, because the
handshake limit and the detection of overload also depend on `GOMAXPROCS`, and need the tests with thousands of clients.
No such test uses secondary connections yet.
