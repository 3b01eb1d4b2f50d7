# What an upcall costs, and why jobs miss the prototype's ratios

## Problem

With [CPU workers](cpu-workers.md), jobs took 0.64 of the time of 06d6d31 through the mount and 0.70 under `nelfs run`, where the prototype's reading jobs took 0.51 and 0.56. One caller's loops were slower than with that release, and 32 callers reached a quarter of their target.

## Counts

`perf stat` on both mounts during `nelfs bench --job-size 30 --workers 2`, with each job's set-up; for each round trip. Pairs are the mount and `nelfs run`. The guest is a Xeon with Linux 7.3, and the counts include the first change below.

| | Build | Import | Render | The prototype | Floor |
|---|---|---|---|---|---|
| Upcalls | 4.7, 1.7 | 4.9, 1.9 | 4.2, 2.2 | The same, by its design | 0 |
| Context switches of the mount | 5.5, 2.3 | 5.8, 2.7 | 5.9, 3.7 | One for each upcall | 0 |
| Wake-ups by the mount | 4.7, 1.8 | 5.0, 2.1 | 4.6, 2.5 | Likewise | 0 |
| Reads and writes of the device | 9.5, 3.6 | 9.9, 4.0 | 8.8, 4.7 | Two for each upcall | 0 |
| Changes of policy | 2.3, 2.0 | 2.1, 1.9 | 1.9, 1.8 | Two for each upcall, as the mount had | 0 |
| `bpf(2)`, for the annotation and the count of skipped runs | 4.7, 1.8 | 4.6, 1.7 | 4.2, 2.2 | 0 | 0 |
| Sends and receives | 2.0 | 2.0 | 2.1 | 2 | 2 |
| Sleeps of a worker, each of which needs an interrupt | 0.23, 0.09 | 0.19, 0.13 | 0.19, 0.16 | | 0 |

The prototype's column is from reading its source. **No count exceeds the prototype's but `bpf(2)`.** I had expected a class of calls that leaves the caller's CPU, or a tail of stalls. A trace of `fuse_request_send` and `fuse_request_end` showed neither: over 98% of the path upcalls are answered on their caller's CPU. The difference is in what each step costs. The prototype has no TLS, locks, holds or timeouts, and its server makes one system call.

One stall did show. Other processes of the machine changed the mount table 190 times a second, and a request of the library waits for the whole table after each change. That took 40% of those requests' time. The parser no longer uses `fmt.Sscanf`, and reads 89 mounts in 350 µs instead of 630.

## Variants

An idle EPYC guest with Linux 6.18 ran four clusters at once, each with five CPUs for the client and three for the server. An interpreter imports 36 modules through 24 directories, and four run at a time. Each cell is the mean of six runs in random order, whose standard deviation is about 8%, and up to 25% beside busy loops. Pairs are the mount and `nelfs run`.

| Variant | ms for an interpreter | The same, beside five busy loops | One caller's `stat`, µs | Eight callers', calls/s |
|---|---|---|---|---|
| 06d6d31 | 477, 267 | 996, 402 | 462, 99 | 6,430, 17,800 |
| Before | 314, 192 | 763, 382 | 411, 150 | 6,270, 23,900 |
| **The worker keeps the idle policy** | 311, 195 | 684, 355 | 359, 147 | 5,870, 23,500 |
| **And a LOOKUP allocates no request** | 294, 194 | 675, 384 | 337, 145 | 6,170, 22,600 |
| With both: the policy is restored after the send | 289, 193 | 679, 354 | 345, 141 | 6,230, 23,000 |
| With both: a worker prefers the connection that it used last | 287, 199 | 704, 375 | 305, 146 | 6,130, 23,700 |
| With both: no count of skipped runs, which is unsafe | 298, 204 | 677, 389 | 299, 142 | 6,250, 23,400 |
| With both: a worker polls for 80 µs on a shared CPU | 308, 202 | 710, 381 | 323, 140 | 6,150, 21,500 |

- **The idle policy.** A worker changed its policy twice for each upcall, and now does so twice for each round trip. That was [rejected before](cpu-workers.md#variants-that-are-not-in-the-tree), since a starved worker could delay a stop of the world, which also stops the supervisor. The supervisor now restores every worker's policy before it leaves its sleep, where it needs no P. So a handler is starved for at most 1 ms. I had expected 6% in the job, and it shows only in the loop.
- **LOOKUP** is decoded without go-fuse, which allocates 1 KiB and a channel. The other requests are too few to repay a second decoder.
- The last four variants gain nothing in the job beyond the noise, and are not in the tree. With one caller, the second of them makes the same choices as the tree, so its 305 µs shows that column's noise.

Two later changes have only counts:

- **A worker that its caller has preempted gets no signal.** With five callers on three CPUs, interrupts fell from 0.70 to 0.19 for each upcall, in one run each. On the Xeon guest, whose interrupts are cheap, the rate stayed the same: 14,100 calls a second against 14,000, in eight runs each. A yield before the worker sleeps left 0.06, but gave 12,800. Beside busy loops the caller rarely preempts its worker, and 0.87 remain.
- **The library omits its request after eight successful opens in a row.** The request saves all upcalls of an open that fails, and adds one to any other, so a loop of those was slower than through the mount.

## More callers than CPUs

I looked for a lock that serializes 32 callers, but at these rates none does. Eight callers on five CPUs take 810 µs of CPU time for each `stat`, and 32 on 20 took 880. Under `nelfs run` the figures are 220 and 250. So the rate grows with the CPUs, and a shared CPU makes a call 2.4 times as costly as one that the caller has alone.

On a shared CPU the worker must sleep between upcalls, since a thread with the idle policy would starve. A BPF program can wake it only through an interrupt, and there are another 0.1 to 0.25 between CPUs for each upcall. The target of 100,000 calls a second allows 22 µs for each of nine upcalls, with the round trip. That is less than one of these interrupts and the two context switches take in this guest.
