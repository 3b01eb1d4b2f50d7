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

## Result

Commit 0d8f6405 against 06d6d31 on the idle EPYC guest, by the method of docs/reference/performance.md; ms, as the median (range) of three alternating runs. Other clusters were measured at the same time, on other CPUs. Python starts without the wrapper script of earlier series, so the imports take 87 ms on a local disk instead of 329, and their ratios are not comparable with those.

| Job | Mount: 06d6d31 | Now | Ratio | `nelfs run`: 06d6d31 | Now | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Build | 1,768 (1,670–1,976) | 1,062 (1,000–1,068) | 0.60 | 1,027 (990–1,307) | 783 (750–788) | 0.76 |
| Import | 1,455 (1,449–1,520) | 762 (652–805) | 0.52 | 675 (655–911) | 487 (480–537) | 0.72 |
| Render | 1,029 (924–1,199) | 595 (554–690) | 0.58 | 753 (688–767) | 463 (456–471) | 0.61 |
| Git | 1,224 (1,138–1,388) | 753 (705–845) | 0.62 | 985 (946–1,059) | 649 (646–701) | 0.66 |
| Copy | 1,039 (1,033–1,161) | 694 (688–712) | 0.67 | 966 (900–1,024) | 617 (599–670) | 0.64 |
| Extract | 774 (671–896) | 510 (465–524) | 0.66 | 738 (673–757) | 495 (466–632) | 0.67 |
| Build, busy CPUs | 2,886 (2,778–2,916) | 2,156 (2,132–2,303) | 0.75 | 1,555 (1,515–1,666) | 1,346 (1,316–1,519) | 0.87 |
| Import, busy CPUs | 2,809 (2,697–3,097) | 1,959 (1,911–2,321) | 0.70 | 1,184 (1,147–1,193) | 976 (960–1,052) | 0.82 |
| Render, busy CPUs | 1,644 (1,546–1,699) | 1,325 (1,073–1,628) | 0.81 | 884 (798–891) | 824 (765–862) | 0.93 |
| Build, 100 µs added | 2,098 (1,960–2,264) | 1,557 (1,465–1,561) | 0.74 | 1,608 (1,421–1,702) | 1,144 (1,092–1,187) | 0.71 |
| Import, 100 µs added | 1,761 (1,750–1,943) | 1,057 (907–1,197) | 0.60 | 1,175 (1,128–1,201) | 843 (812–862) | 0.72 |
| Render, 100 µs added | 1,240 (1,199–1,489) | 768 (624–858) | 0.62 | 955 (931–1,101) | 637 (592–655) | 0.67 |

| Geometric mean; target | Mount | `nelfs run` |
|---|--:|--:|
| All six jobs | 0.61; 0.55 | 0.68; 0.6 |
| The three that read | 0.57; 0.5 | 0.70; 0.55 |
| Their time ÷ the [roofline](../docs/reference/benchmarks.md#jobs) | 3.7; 1.6 | 2.6; 1.3 |
| The same on busy CPUs | 0.75; 0.7 | 0.87; 0.7 |
| With 100 µs added | 0.65; 0.7 | 0.70; 0.7 |

The floor of a path call is a bare TLS round trip and 30 µs, here 51 µs.

| | Mount | ÷ floor | 06d6d31 | `nelfs run` | ÷ floor | 06d6d31 |
|---|--:|--:|--:|--:|--:|--:|
| `stat` in a loop, µs | 262 (224–277) | 5.1 | 358 | **114** (98–120) | 2.2 | 91 |
| `open` and `close` in a loop, µs | 315 (259–322) | 6.2 | 458 | 287 (277–317) | 5.6 | 322 |
| The mount's CPU time for a `stat` every 20 ms, µs | 495 (458–503) | | 2,715 | 303 (255–319) | | 2,222 |
| 32 callers' `stat`, calls/s | **32,400** (31,600–32,600) | | 22,800 | **103,000** (102,000–109,000) | | 84,200 |
| A second start of `rustc -vV`, ms; 9.2 on a local disk | **28.8** (27.1–32.7) | | 172 | **30.8** (25.6–32.6) | | 170 |

An idle mount takes 0.065% of a CPU, against 0.65%. A loop of `open`, `read` and `close` under `nelfs run` takes 440 µs (393–502), against 418 (402–427).

## What stands in the way

- **Reading jobs.** Under `nelfs run` an import spends about 150 µs on each round trip beyond its local time, where the roofline allows 55. Of the mount's CPU time in the three jobs on the Xeon guest, half is polling for the server, 7% the send and 6% the reply to the kernel. Nothing else has over 5%. Through the mount three more upcalls add about 100 µs. Only a lease on names would remove them.
- **A loop of `stat` under `nelfs run`** is a quarter slower than with [the channel](library-channel.md), which made no upcall.
- **Busy CPUs.** A worker there must sleep between upcalls, since a thread with the idle policy would starve. A BPF program can wake it only through an interrupt, of about 20 µs in this guest, and sends 0.87 for each upcall. The channel of 06d6d31 needed none, so `nelfs run` gains least.
- **`rustc`.** Its loader makes 125 path calls of five upcalls each, which no library can intercept. Twice the local time would allow 75 µs for each, with its round trip.
- **32 callers.** I looked for a lock that serializes them, and found none that explains the gap. On 20 CPUs, with one file:

| Callers | Mount, calls/s | µs of a CPU for each | `nelfs run`, calls/s | µs |
|--:|--:|--:|--:|--:|
| 4 | 13,400 | 299 | 31,500 | 127 |
| 8 | 23,400 | 343 | 49,600 | 161 |
| 16 | 35,700 | 448 | 90,600 | 177 |
| 32, with 256 files | 32,400 | 617 | 103,000 | 194 |

One caller's 262 and 114 µs would allow 76,000 and 175,000 calls a second, so both targets need a cheaper call even without contention. Sharing a CPU then costs more than any lock: eight callers on only five CPUs took 810 and 220 µs in the table of variants. From 4 to 16 callers a call gets 1.4 to 1.5 times slower, with one upcall as with nine. That part is not explained; the virtual CPUs may share cores.
