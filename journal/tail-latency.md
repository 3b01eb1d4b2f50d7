# The slowest 1% of a busy server

The aim is a p99 under 1 ms at 250,000 calls/s on 16 cores. With the event loops it was 7 to 19 ms at 200,000, and pinning them did not help (journal/event-loops.md).

## What a loop waits for

1. **A P.** With one P for each loop, a running mutation leaves some loop without one. So does a loop that is preempted inside an ordinary system call, since the runtime then takes its P.
   The other loops never enter Go's scheduler, so it waits until one sleeps.
2. **A CPU of the guest.** In a trace of `sched_switch` on 2 CPUs at 25,000 calls/s, the server's threads waited 0.17 s of 2.5 s after a preemption, three quarters of that in waits above 1 ms. Other programs shared those CPUs.
3. **A CPU of the host.** A loop that sleeps halts its virtual CPU, and the host runs other guests there. The host's own count was 55 to 400 s of waiting in a run of 115 s on 32 vCPUs.
   **In such runs a ping has a p99 of 3 to 36 ms at 250,000 calls/s,** and the generator, which never sleeps, starts 1% of its calls 1.3 to 26 ms late.
4. **Its own queue.** At 80% utilization, a loop whose CPU is a quarter slower than the others is overloaded, and its connections cannot move.

Collections are rare with the heap's headroom, and were not a cause in runs of a few seconds.

## Options

| Option | Verdict |
|---|---|
| One epoll instance for all loops | Not built. It is the ideal queue, but each connection's state and each user's personality would move between all CPUs, at every load, and `ep->mtx` would serialize the loops |
| An idle loop polls the epoll instance of one that has not polled for 150 µs | Chosen. It covers all four causes, except for the requests that the late loop has read, and does nothing under saturation |
| Two Ps for each CPU, always | Rejected. All misses took 84 and 92 µs against 76 and 82 with 24 Ps. Beside a flood on one CPU, another user's listing took 5.7 ms instead of 1.4, a time slice for each of its calls |
| Two Ps for each CPU while the loops answer nearly all calls and have no backlog | Chosen |
| Polling instead of sleeping, in that state | Chosen. It costs about 7 µs for each call at 200,000 calls/s, and stops when no CPU is idle |

A socket's input belongs to whichever poller has claimed it. An event for a claimed socket sets a flag, which makes the holder read again, since an edge-triggered event is delivered only once.

## Each step by itself

32-vCPU EPYC guest, Linux 6.18; 16 vCPUs for the server. The three runs had 397, 141 and 55 s of waiting for the host. Each cell has the p50 and p99 of reads in ms, from 3 s.
The variants ran in this order, and the host's load changed within a run too: the third number is the p99 of the generator's own lag.

| Render mix at 200,000 calls/s | First run | Second | Third |
|---|---|---|---|
| Stealing | 81; 327; 24 | 0.37; 12; 0.65 | 0.40; 10.5; 0.80 |
| No stealing | 14; 72; 6.0 | 5.5; 37; 3.4 | 1.06; 14; 0.57 |
| Stealing, 24 Ps | 5.6; 58; 4.3 | 2.0; 29; 2.3 | 0.24; 6.0; 0.17 |
| Stealing, 32 Ps that the loops keep, and no yield | 0.97; 27; 2.0 | 0.64; 30; 1.6 | 0.22; 1.9; 0.27 |
| That with polling for 200 µs | 0.35; 32; 1.1 | 0.30; 15; 1.3 | 0.17; **0.96**; 0.08 |

At 250,000 calls/s the best of these had a p50 of 0.31 ms and a p99 of 20 ms, and the server used 14 of its 16 vCPUs.

## Results

The kept design, in three runs of 2.5 s on that guest. The host withheld 3, 1 and 419 vCPU-seconds. Cells have the p50 and p99 of reads in ms.

| Load | First run | Second | Third | Server CPU per call |
|---|---|---|---|---|
| Render mix, 100,000 calls/s | 0.12; 0.49 | 0.11; 0.40 | 0.88; **31** | 88 to 131 µs, with the polling |
| 200,000 | 0.23; **4.0** | 0.19; **1.2** | 7.1; **43** | 60 to 66 µs |
| 250,000 | 3.3; **29** | 0.28; **32** | 13; **81** | 51 to 56 µs |
| Pings, 200,000 | 0.06; 0.24 | 0.06; 0.23 | 0.16; 4.7 | |

On a quiet host the p99 was 0.87 to 0.89 ms at 100,000 calls/s before, and 6.7 to 9.8 ms at 200,000.

**The aim is missed at 250,000 calls/s, and the CPU time stands in its way.** That rate takes 14 of the 16 vCPUs, without the kernel's threads for the journal and the loop device, and is 86 to 92% of what the server can do at all.
A delay of 1 ms then takes ten to drain, and no loop is idle to steal. What starts the delays of 30 ms there was not traced. At 41 µs for a call, that rate would load the CPUs less than 200,000 calls/s do now.

Polling has a price: at 100,000 calls/s the process uses 13 vCPUs instead of 8, while no other program needs them.

## The trace, and loops that share a CPU

The last section's open question was traced on a Xeon guest with Linux 7.3 and a tick of 4 ms. One build recorded the thread's CPU time, context switches and page faults for each batch that took over 0.9 ms.

| Such batches in 3 s, with 4 loops at 75,000 calls/s (two thirds of their limit) | Count | Total, ms |
|---|--:|--:|
| Preempted | 90 | 186 |
| Off the CPU without a switch: the hypervisor, or interrupts | 45 | 103 |
| Moved to another thread by Go | 5 | 9 |
| Computing, with or without page faults | 2 | 2 |
| Blocked on a lock, or by a collection | 0 | 0 |

`perf record -e sched:sched_switch -e sched:sched_waking` then showed for whom they waited. In 2 s, the server's threads had 610 waits of over 0.5 ms for a CPU, 826 ms in all. **98% of that time the CPU ran another thread of the
server, and for 47% of it another of the server's CPUs was idle.** Go moves a loop to another thread at each yield and preemption. Linux often wakes that thread on an occupied CPU, presumably because it
stops searching for an idle one in a busy cache domain (`SIS_UTIL`), and each then runs until a tick.

A second cause explains the step from 1 to 30 ms. The server stopped being read-bound once half of its requests met a backlog. With one P for each CPU, a mutation in a system call then left a loop without a P. Two loops at 40,000 calls/s
had 23% idle time and a p99 of 33 ms in a phase that, by its low CPU time for each call, was in that state.

| 2 loops at 40,000 calls/s, 84% of their limit; always read-bound; alternating phases of 2 s | p50 of reads, ms | p99 |
|---|---|---|
| Neither change | 0.35, 0.38, 0.22 | 6.9, 20, 10 |
| `sched_yield` after each batch | 5.8, 6.1, 16 | 25, 25, 44 |
| A loop on another's CPU moves to a free one | 0.30, 0.15, 0.12 | 101, 2.6, 2.7 |
| Both (kept) | 0.17, 0.19, 0.11 | 2.8, 3.4, 1.6 |

- **The yield alone is worse,** presumably because two loops that take turns on one CPU give the kernel no reason to move either. With the move, it lets a mutation's thread run within one batch.
- **This is not the pinning of journal/event-loops.md.** No thread stays locked or keeps an affinity, so the kernel may still move a loop to any CPU that has no other, and idle loops still steal.
- **The backlog no longer ends the read-bound state.** That rule protected another user's mutations from a flood, which the yield now does. Beside a flood of the render mix on one CPU, that user's `stat`, listing, and create
  with unlink took 0.45, 1.8 and 5.9 ms, against 0.53, 2.7 and 12.7 before, and 0.39, 1.1 and 2.5 without a flood (medians, one run each).

On 16 EPYC vCPUs, in three runs of 2.5 s from which the host withheld 26, 3 and 25 vCPU-seconds. The first and third counts include other measurements of the same run. Cells have the p50 and p99 of reads, and the p99 of the generator's own lag, in ms.

| Render mix | First run | Second | Third |
|---|---|---|---|
| 100,000 calls/s | 0.16; **1.6**; 0.63 | 0.12; 0.65; 0.09 | 0.15; **2.1**; 1.0 |
| 200,000 | 0.27; **3.7**; 0.95 | 0.17; **1.02**; 0.12 | 0.66; **25**; 2.5 |
| 250,000 | 9.7; **47**; 1.8 | 0.30; **4.6**; 0.17 | 1.8; **26**; 0.80 |
| The limit in that run, calls/s | 251,000 | 282,000 | 248,000 |

**The aim is still missed.** On a quiet host the p99 at 250,000 calls/s fell from 29 and 32 ms to 4.6, in one run. That rate is 89% of the server's limit there, and all of it in the other two runs, in which even
the generator's pinned threads ran a millisecond late. The p99 is 1 ms at 71% of the limit, so the aim needs a limit of 350,000 calls/s, or 44 µs for a call.

One more run on a quiet host, of e25542ed, had a p99 of **1.5 ms** at 200,000 calls/s and **2.1 ms** at 250,000. Its closed loop reached only 253,000 a few seconds earlier, so that underestimates the limit, or the host's speed changed.
