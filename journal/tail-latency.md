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
