# The targets after 06d6d31

What each target reached, what each change gained by itself, and what stands in the way. The linked entries have the runs, ranges and methods.
Ratios are to release 06d6d31, and **bold** misses its target. The machines' hosts are shared, and the same program's runs differ by 30% or more between series.

## The farm, and caches

| Target | Reached | What stands in the way |
|---|---|---|
| Launch, compile and load 5 times as fast | For the median worker 5.6, **4.8 and 4.7**. For the last **3.8, 3.0 and 3.9** | Workstations that have lost 45 to 61% of their CPU time. The mounts take 56% of the rest, in a flat profile. With 24 caches the last worker gains nothing ([farm.md](farm.md#the-code-after-the-last-tuning), [farm-limits.md](farm-limits.md)) |
| Within twice the limit of all links | 1.6 to 2.0 at the 90%; **2.5 to 2.7** for the last | The same |
| The publish within twice its limit | **2.7**, and 2.5 times as fast | The mirrored show's primary, whose CPUs are 70% busy and whose disk is 65% ([publish.md](publish.md)) |
| Calls and bytes 80% of linear, to 16 caches | 91 to 99% from four caches, **66 to 71% from two**, at 14abdd90 | Bare TLS scaled 66% from those two machines too. With 24 caches the workstations give first ([farm.md](farm.md), [farm-limits.md](farm-limits.md)) |
| Four caches of one CPU with real mounts: 3 times one server | Reads 3.5; **`stat` 0.73** | Through caches a `stat` costs a mount and its caller 745 µs instead of 247, which fills the other 27 CPUs. The cause is not traced ([caches.md](caches.md)) |
| The primary executes under 5% of the render mix | 1.5% | |
| It validates 2,000,000 calls/s on 4 CPUs, on one file too | 2.2 million (1.96–4.5) opens of one file, with four validations of 32 in flight, as a cache has. **1.2** with one | Each validation's system calls and wake-up ([change-feed.md](change-feed.md)) |
| 2,000,000 calls/s with a p99 under 2 ms, and 100 GB/s, on 17 servers | Calls and bytes by extrapolation only: 40 µs for a call is 5 CPUs of each cache, and 1,000 MiB/s for each CPU is 6 more. **The p99 was 25 ms**, with caches of one CPU at 77% load | No run had both caches with CPUs to spare and a fast network ([caches.md](caches.md)) |
| A failed cache fails no call, and adds at most 100 ms | No call failed. With 1,024 mounts the slowest took 171 to **199 ms**, beside 95 without a fault | Reads above 288 KiB wait for the timeout, which grows with congestion ([cache-routing.md](cache-routing.md)) |
| Mutations at most 10% slower beside caches | **11%** with 64 callers and **21%** with one, against the same load on another primary; **20 and 32%** against an idle machine | With 64 callers, 7.5 of 8 CPUs are busy. One caller loses 90 µs in its flush and 90 beside it, which were not traced ([change-feed.md](change-feed.md)) |

The farm's tables cover all changes together. A cache's six steps were not timed one by one at full size.

## One server

| Target | Reached | What stands in the way |
|---|---|---|
| 0.42 of the CPU time for each call | **0.51, 0.56 and 0.65** | Half is the kernel's, and the profile is flat. The target needs half of all user time removed ([call-cpu-time.md](call-cpu-time.md)) |
| 250,000 calls/s with a p99 under 1 ms | 248,000 to 282,000 calls/s. **The p99 is 2.1 and 4.6 ms on quiet hosts, and 26 and 47 on busy ones** | That rate is 89 to 100% of the server's limit. The p99 is 1 ms at 71%, so a call may take 44 µs instead of 54 ([tail-latency.md](tail-latency.md)) |
| No case slower | Misses: 149,000 to 175,000 calls/s against 70,000 to 163,000. **The pause storm ends after 3.1 to 4.0 s against 2.7**, and with a restart after 5.7 s against 7.2 | 50,000 mutations wait at the resume, against about 31,000. If the generator shares four CPUs with the server, calls time out ([pause-storm.md](pause-storm.md), [loops-1](bugs/loops-1.md)) |
| A p99 of 10 ms in a restart with 8 million handles | **310 and 755 ms**, against 646 and 638; 13 ms without the first second | 4,000 reconnections take 0.52 s, and the target allows 0.04. It needs connections that survive the process ([handle-restart.md](handle-restart.md)) |
| A cached `stat` beside 1,000 cold calls: under 1 ms | 0.5 ms at the median, with the disk at 95% of its rate | |
| A cold directory's first entry in twice the local time | **0.19 to 0.21 s**, against 0.06 local. No call fails | Offsets are hashes, so all names are read first: 0.35 s of CPU time in `getdents`, and 0.1 s under one lock ([directory-offsets.md](directory-offsets.md)) |
| A linear listing of 4 million names | 1.2 s for one million, 5.3 s for four | |
| A flood slows others at most twice | Up to 1.7 times ([fair-shares.md](fair-shares.md)) | |

| Change | Gain by itself |
|---|---|
| `TryRead` | 117 to 57 µs for each call ([event-loops.md](event-loops.md)) |
| io_uring personalities instead of `setfsuid` | 73 to 57 µs |
| One check of the user database for each batch | Within the noise |
| Prefetching a connection's objects, and encoding a directory once | 8% |
| Moving a loop off another's CPU, with a yield | At 84% load, a p99 of 1.6 to 3.4 ms instead of 7 to 20 |
| Throttling connections that fill the queue of mutations | The pause storm, from 10.8 to 4.0 s |

## The workstation

Pairs are the mount and `nelfs run`. [upcall-cost.md](upcall-cost.md) has the runs.

| Target | Reached | What stands in the way |
|---|---|---|
| Jobs that read: 0.5 and 0.55 of the time | **0.57 and 0.70** | The counts of upcalls, switches and wake-ups equal the prototype's. Half of the mount's CPU time is the wait for the server, and no other part has over 7% |
| Those within 1.6 and 1.3 times the floor | **3.7 and 2.6** times the benchmark's roofline. The prototype's own floor was not run | The same |
| On busy CPUs: 0.7 | **0.75 and 0.87** | 0.87 interrupts of about 20 µs for each upcall |
| With 100 µs added: 0.7 | 0.65 and 0.70 | |
| All six jobs: 0.55 and 0.6 | **0.61 and 0.68** | The same, and the flushes of the jobs that write |
| A second start of `rustc`: twice local, no library bytes | 3 bytes instead of 75 MB, and 29 ms instead of 172. **3.1 and 3.3 times local** | The loader makes 125 path calls of five upcalls, and the target allows 75 µs for each ([shared-libraries.md](shared-libraries.md)) |
| 32 callers: 100,000 and 250,000 `stat` calls/s | **32,400 and 103,000** | One caller's CPU time allows 76,000 and 175,000 on those CPUs. A further slowdown of 1.5 times from 4 to 16 callers is unexplained |
| A third of the CPU time, for sparse calls and when idle | 0.18 and 0.14; idle 0.10 ([sparse-calls.md](sparse-calls.md), [idle-cost.md](idle-cost.md)) | |

| Change | Gain by itself |
|---|---|
| Workers on the callers' CPUs | A round trip of the import job, from 633 to 379 µs ([cpu-workers.md](cpu-workers.md)) |
| Keeping the idle policy during a walk; a LOOKUP without allocation | A `stat` in a loop, from 411 to 359 and then 337 µs. In a job 1% and 5%, within the noise |
| One upcall instead of the library's channel | A loss in loops: `stat` takes 1.25 times as long |
| A continuation after `..` | A start of `rustc` makes 144 round trips instead of 259, which saves a tenth of its time |

## Commits

[commit-targets.md](commit-targets.md) has the runs.

| Target | Reached | What stands in the way |
|---|---|---|
| `unlink`; create, write, close and rename: 1.5 times as fast | **1.33; 1.30** | The device takes 280 of an `unlink`'s 805 µs, and the lookups 200. No other part above 4% can go |
| Those within twice the limit | 2.0 with the mount's round trip, and **2.7; 2.9** with a bare one | The same |
| Mirrored: 1.7 times as fast, and with the workers twice | **1.99; 1.63** | The same |
| `git clone`, `cp -a`, `tar x`, SQLite: 1.4 times | **1.10, 1.15**, 1.41, 1.40 | Three or four flushes for each file, of calls that are promised durable |
| Mirrored: 1.7 times | **1.50, 1.59**, 1.89, 1.82 | The same |
| 50,000 mutations/s | **32,500** | 285 µs of CPU time each, where the target allows 320 with no idle time. Without the switch of credentials, fanotify and the marker it is 42,500 |
| 30,000 mirrored | **17,900** | 830 µs of CPU time each, in the primary, the standby and the generator together, which share one machine |
| 20 ms beside 20 bulk writers | 19.8; **28.5** mirrored | A folio of 1 MiB occupies the disk for 5 ms. Splitting the writes gave 9.8 ms, but tore snapshots ([unlogged-payloads.md](unlogged-payloads.md)) |
| Mirrored creates in cold directories: 70% | 85% | |
| Writes of 1 and 16 MiB: 75 and 65% of local | **27 and 37%** | The server's image reaches 64% without nelfs, and a write's stages are serial ([large-writes.md](large-writes.md)) |
| 5,000 shared and 1,500 exclusive locks/s | 5,200 and **459** | Each handover takes one flush, of 900 µs on that disk ([hot-files.md](hot-files.md)) |
| An append with 200 idle readers: 2 ms | **12.7 ms** | Each reader's kernel must get the size. That takes 109 ms of CPU time in all, on 12 CPUs |

| Change | Gain by itself |
|---|---|
| One write for each commit | `unlink` 1.37 times, and 1.41 mirrored ([one-write-commit.md](one-write-commit.md)) |
| The log stream; early parts and prefetching | A mirrored `unlink`, from 2.81 to 2.19 and then 1.75 ms. Cold creates, from 149 to 2,092 a second ([log-stream.md](log-stream.md)) |
| A limit on payloads in flight; paced writeback | Beside bulk writers, from 417 to 98 and then 20 ms. Those writers lose 24% if not mirrored |
| Two Ps for each CPU; one confined walk with shared stamps | 17% and 13% more mutations a second |
| `RWF_DSYNC` | None without FUA, and no device with FUA was measured |
| Large writes over several connections | None beyond the noise ([large-files.md](large-files.md#writes-over-several-connections)) |

## Twice the best peer

[peers.md](peers.md) has the runs. Pairs are the mount and `nelfs run`.

| Case | Speed ÷ the best peer's | What stands in the way |
|---|---|---|
| A real build | **1.4** and 2.2 | About 950 round trips for each object file. The mount's upcalls add 11 s to 21 |
| Its no-op `make`; imports | **0.53 and 0.67; 0.28 and 0.37** | Serial lookups, which the peers answer from the workstation's kernel |
| The generated build, and the render | **0.82 to 1.0** | The same |
| Git, copy and extract | **0.40 to 0.66** | Four flushes and up to 17 round trips for each file. The peers answer before a change is durable |
| The server, against NFS-Ganesha | 2.1 to 2.3 in calls/s; **0.92 to 1.1** in calls for each CPU second | Ganesha leaves half of its CPUs idle. nelfs also has TLS, and the kernel checks each path |
