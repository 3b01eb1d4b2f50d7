# The farm job, and where its time goes with 4,000 mounts

## The question for a cluster

When 4,000 real mounts of 06d6d31 start one job together, now with a program that maps large libraries, is the time in the workstations, in one server, in shared files or in the tail? And does every result stay right if the largest show's primary is killed at the peak? One machine cannot say: its mounts take the CPUs that the servers need, and all its servers share one memory bus instead of having a link each. The smallest cluster that answers it has 125 machines with 32 mounts each, and five servers.

**The answer.** Workers spend 98 to 100% of their time waiting for one server. The job takes **246 s**, against 6.1 s for one worker alone and 0.044 s on a local disk. In the three reading phases that server is within 1.7 times its link's limit, so only spreading a volume's reads can help. Publishing waits for the log, not for hardware. With 10 MiB of libraries the launch collapses. Every result was right, also after the kill.

## Method

06d6d31, one run of each case. 125 virtual machines with 2 CPUs (AMD EPYC) each ran 32 mounts, with one worker on each, under `nelfs run`, as 200 users. Five servers had 8 CPUs each. Linux 7.3, journaled ext4 on loop devices. **The libraries were 1 MiB**, not the default 50, because [10 MiB did not finish](#libraries-collapse-the-launch). [benchmarks.md](../docs/reference/benchmarks.md#nelfs-bench-farm) describes the phases.

The network is a user-space tunnel with one thread on each machine, and ten or more times slower than a studio's. Hypervisors took 3 to 9% of the median workstation's CPU time, and up to 30% of a server's. Processors differ by up to a factor of 2.

| Without nelfs, over TLS | Volume | Requests/s | MiB/s | Flush | Best of four runs: requests/s; MiB/s |
|---|---|--:|--:|--:|--:|
| server0 | `software` | 38,800 | 361 | 0.49 ms | 53,100; 671 |
| server1 | `show0`, 2,400 workers | 32,000 | 369 | 1.21 ms | 36,000; 476 |
| server2 | its standby | 51,600 | 442 | 0.56 ms | 51,600; 572 |
| server3 | `show1`, 1,200 workers | 50,600 | 634 | 0.27 ms | 56,800; 746 |
| server4 | `show2`, 400 workers | 66,200 | 821 | 0.37 ms | 66,200; 991 |
| All at once | | 207,000 | 3,594 | | 238,000; 4,038 |

A bare round trip took 2.3 ms in this run, and 1.2 to 5.2 ms in the others.

## The table

Seconds. The limit is the counted calls ÷ the bare request rate, plus their bytes ÷ the bare bandwidth: through each volume's primary, and through all five servers. The figure in parentheses uses the best rates of the four runs on these machines, and is the one to compare with.

| Phase | Local disk | Alone | 50% | 90% | Last | Limit, one server | Limit, five |
|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | 0.027 | 3.06 | 126 | 129 | 139 | 118 (83) | 20.8 (18) |
| Compile | 0.015 | 2.50 | 59.2 | 62.8 | 71.2 | 71.8 (53) | 13.6 (12) |
| Load | 0.0007 | 0.50 | 17.5 | 20.3 | 21.2 | 17.9 (15) | 4.2 (3.7) |
| Publish | 0.0004 | 0.08 | 11.7 | 12.3 | 13.9 | 2.5 (2.0) | 2.2 (1.8) |
| Total | 0.044 | 6.14 | 215 | 225 | **246** | 210 (**153**) | 40.8 (**35**) |

| Phase | A worker's calls | Its MiB | Round trip: p50; p99; slowest | System calls: p50; p99 | Worker computes | Waits for a server |
|---|--:|--:|---|---|--:|--:|
| Launch | 1,001 | 1.30 | 115 ms; 373 ms; 1.6 s | | 0.2% | 100% |
| Compile | 703 | 0.007 | 80 ms; 180 ms; 1.1 s | | 0.2% | 99% |
| Load | 174 | 0.75 | 86 ms; 310 ms; 0.8 s | `stat` 141; 570 ms. `read` 65; 262 ms | 0.1% | 98% |
| Publish | 11 | 0.125 | 604 ms; 4.0 s; 4.5 s | create 554; 1,780 ms. `write` 1,880; 4,360 ms. Append 604; 1,510 ms | 0.02% | 100% |

Shares of the CPUs' time up to the 90%. "Other" is mostly the tunnel, whose one thread is 12.5% of a server.

| Phase | Host | nelfs | Other | Kernel network | Disk wait | Hypervisor | Idle | MiB/s sent | Disk busy |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Launch | `software`'s server | 33% | 13% | 5% | 0% | 30% | 19% | 51 | 5% |
| | The four others | 1–3% | 2–7% | 1–3% | 0% | 3–22% | **65–92%** | under 1 | 0–1% |
| | Median workstation | 24% | 5% | 1% | 0% | 9% | 61% | 0.4 | 0% |
| Compile | `software`'s server | 35% | 21% | 6% | 0% | 2% | 36% | 24 | 0% |
| | The four others | 2–5% | 2–5% | 1–2% | 0–1% | 2–12% | **75–93%** | under 1 | 3–9% |
| | Median workstation | 29% | 6% | 1% | 0% | 9% | 55% | 0.2 | 0% |
| Load | `show0`'s primary | 34% | 16% | 6% | 0% | 23% | 21% | 92 | 1% |
| | The four others | 1–13% | 2–8% | 1–3% | 0% | 0–6% | **70–95%** | up to 48 | 0–1% |
| | Median workstation | 27% | 7% | 1% | 0% | 5% | 59% | 1.3 | 0% |
| Publish | `show0`'s primary | 23% | 13% | 4% | 1% | 13% | **46%** | 27 | 24% |
| | Its standby | 8% | 7% | 2% | 2% | 12% | 69% | 25 | 22% |
| | Median workstation | 29% | 6% | 1% | 0% | 3% | 61% | 0.4 | 0% |

Releases and pings, for which no program waits, were 15% of the busy server's requests in the launch, 14% in the compile, 23% in the load and 63% in the publish.

**Why the last were last.** Launch and compile have no long tail: the last 400 workers took 1.06 and 1.12 times as long as the others, with the same calls. In load and publish all of the last 400 were in `show0`, and waited for its server. The shows ended after 21.2, 8.8 and 4.6 s in the load, and after 13.9, 4.6 and 1.5 s in the publish.

## A kill at the peak

Each worker published three frames. `show0`'s primary was killed after 3.7 s, while 3,611 workers were running, and started again 10 s later. Half had finished after 20.3 s, 90% after 22.4 s and the last after 22.7 s. The slowest call took 6.4 s, and none failed. All 12,000 frames and their 24,000 log lines were there once, and the replicas were equal after the catch-up.

## Libraries collapse the launch

With 10 MiB of libraries, the launch needs about 44 GB, or two minutes of the link. After 11 minutes the server had sent **275 GB**, 1,379 workers had not finished, and the run was ended. 2,039 mounts had logged a call that timed out, and 3,732 had lost their connection. No program had failed yet.

A page fault reads 1 MiB. With thousands of them queued, each takes over the 2 s for which a mount trusts its pages, so it drops all its pages and reads them again. One traced program read the same 1 MiB library three times, at 0.8 to 3.6 s a read, and had only 392 KiB of mapped files resident. The pings that prevent this need a secondary connection, and a server has only 1,024 of those for 4,000 mounts. This is the open part of [faults-4](bugs/faults-4.md), reached at the design's own size.

| Control: 32 mounts and 10 MiB of libraries on one machine, with the loopback device limited by `tc tbf` | Last | MiB that a worker read |
|---|--:|--:|
| 100 Mbit/s (reads take up to 1.4 s) | 30 s | 10.2 |
| The same, with `maxSecondaryCount = 0` (up to 2.0 s) | 35 s | 11.5 |
| 40 Mbit/s (up to 4.1 s) | 78 s | 11.0 |
| The same, with `maxSecondaryCount = 0` (up to 12 s) | **none of 32 within 180 s** | 26.6 by then |

With the default 50 MiB and 500 mounts on the cluster, the launch took 101, 108 and 109 s, with the server's link full at 511 MiB/s. Each worker read **104 MiB**, and 1% of the round trips took over 2 s. Without congestion it reads 60 MiB; the cause of those 10 MiB was not found.

More servers only move the threshold, which is about 2 s × the bandwidth ÷ 1 MiB faults at a time. The lease must be renewable however long the queue of data is, or that queue must be bounded. [read-window.md](read-window.md) has the fix.

## Why a mirrored publish takes 6 times its limit

The primary is half idle because every mutation waits for one serial flush, which takes far longer than the disk and the network need. Two runs have profiles. The large one is a poor sample of time: hypervisors took 46% of the primary and 38% of the standby, and its two frames took 68 s.

| | 96 mounts, servers with 2 CPUs | 4,000 mounts |
|---|--:|--:|
| Time in which a flush ran, of about 4 s | 3.97 s | 3.89 s |
| Mean flush | 12 ms | 90 ms |
| Bare round trip plus bare flush | 1.7 ms | 1.9 ms |
| Mutations that finished for each flush | 3.6 | 77 |

1. **Batches do not overlap.** `writeBatch` holds the only flush until the standby has fetched and written the batch. In three goroutine dumps of the large run, all 512 admitted mutations were in `Log.Flush`, and 1,888 connections waited for admission.
2. **A mirrored mutation waits twice:** in `commitIntent`, and then in `waitForStandbyTree`, which flushes again and waits until the standby has applied it. It keeps its admission token for both. The dumps had 458 in the first and 53 in the second.
3. **A reader of the shared log flushes with its inode lock held** (`lockInode`, then `flushForReader`), and each worker's `open` is such a reader. In each dump of the small run one call did that, and 32 to 52 waited for an inode lock. So batches were nearly empty, and the median `open` of the log took 302 ms, against 37 ms for a create. In the run with the kill it took 1.4 s, against 0.15 s.

None of these was changed, so their separate shares are not known.

## A mount's memory and CPU time

**The growth from 37 to 113 MiB is garbage, not a leak.** `heapBallast` adds 64 MiB to the live heap, so the first collection is due at 132 MiB, and later ones at about 180. Everything that is allocated until then becomes resident. A heap profile had 21 MiB live beside the ballast, half of it FUSE buffers. 27 MiB of the resident size are the binary's shared pages. With eight mounts that published 100 frames each, a mount had 80 MiB with the ballast and 57 without. The cost in time of removing it was not measured.

**Workstations will be the next limit.** With only three of them, so that the server was 43% idle, half of the 32 mounts on 2 CPUs had launched after 38 s, with 10 MiB of libraries: about 1.5 ms of the mount's CPU time and 100 context switches for each round trip. At full size, mounts took 24 to 29% of the CPUs in every phase, even with 11 calls in 14 s. Behind a slow link on one machine, half of a mount's 2% of a CPU was the Go runtime's `sysmon` thread, which woke 800 times a second, and which CPU profiles omit. So on these machines no number of servers can make the launch more than about 3.7 times as fast. That needs a cheaper mount, or more workstations with fewer mounts each.

## Design of the benchmark

| Decision | Why, and what lost |
|---|---|
| Every host runs the same command, and they meet at barriers | An agent that takes orders would be a remote shell, as root, on a studio's machines. Hosts exchange only tokens, paths and measurements, over TLS with a shared secret |
| One machine runs the same hosts as goroutines | One code path, so the small test covers the large run |
| It deploys with `init`, `join` and `volume add`, and counts calls from the Prometheus metrics | Those are the same in every version, so `--binary` can alternate them. `cluster up` cannot mirror only one volume, or leave servers spare. Its process control and directory layout are reused |
| Calls are counted at the mounts | A server that is killed loses its counters, and a primary would not see the calls that another server answers |
| The worker is a C program that lives through all phases | `nelfs run` cannot intercept Go, and starting it costs 15 ms, which is a compile's local time |
| "All servers" is measured with all at once | A sum of single servers ignores what they share, which on one machine is everything |
| Round trips are traced on one mount of each workstation | The metrics' buckets go from 25 to 100 to 250 ms, which cannot show a median of 115 ms |

Two wrong guesses changed the tool after this run. One measurement of the hardware was expected to be enough, but the compile ended below its "limit", because the hypervisor was busier during the measurement; it now takes the better of one before and one after the job. And every phase was expected to end; `--phase-timeout` now gives a table for one that does not.

## Repeating it

Build each version with `make build`, from `git archive COMMIT`, and put it at the same path on every host. On each, with `SERVERS` and `WORKSTATIONS` as comma-separated names:

```sh
run_farm() {
  new/nelfs bench farm --server-hosts "$SERVERS" --workstation-hosts "$WORKSTATIONS" --secret-file secret \
    --binary old/nelfs --probe-duration 2s --json "$@"
}
run_farm --library-mib 1                                                        # the table: 6 minutes
run_farm --library-mib 0 --job-size 1 --phases publish --frames 3 --fault kill  # 2 minutes
run_farm --mounts 4 --phases launch                                             # 50 MiB: 3 minutes
run_farm --library-mib 10 --phases launch                                       # the collapse: until --phase-timeout
```

Further names in `SERVERS` are spare servers. The kill and the 50 MiB runs used `--probe-duration 1s`.

## After the event loops, the new log and the read window

**The question.** At bb20c46, does the read window end the collapse with 4,000 mounts, and where does the time go now? One machine cannot
say: the collapse needs more mounts than a server has secondary connections, and 32 mounts already take the CPUs that its servers need.

**The answer.** No: the link no longer carries the same pages six times, but the launch with 10 MiB still fails. The job with 1 MiB still waits for one
server, at 1.2 to 1.4 times that server's limit, and the mirrored publish is still 11 times its limit.

One run each, with the sizes above, on other machines. Those were slower: the `software` server answered 26,600 bare requests a second, against 38,800 to 53,100,
and its hypervisor took 22 to 33% of its CPU time. The standby's took 57% during the publish. **So compare the ratios to the limit with the first table, and not the seconds.**

| Seconds | Local disk | Alone | 50% | 90% | Last | Limit, one server | Limit, five | Round trip: p50; p99 |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Launch | 0.042 | 5.45 | 202 | 220 | over 240 | 172 | 26.0 | 170 ms; 814 ms |
| Compile | 0.020 | 2.72 | 120 | 127 | 136 | 111 | 17.0 | 153 ms; 461 ms |
| Load | 0.001 | 0.49 | 13.7 | 16.8 | 17.8 | 15.4 | 5.1 | 74 ms; 201 ms |
| Publish | 0.001 | 0.08 | 21.4 | 24.0 | 24.3 | 2.2 | 2.0 | 1.1 s; 6.0 s |
| Total | 0.063 | 8.73 | 357 | 388 | over 419 | 301 | 50.1 | |

`--phase-timeout 4m` was too short for these machines, and ended 23 workers in the launch. Their objects and frames were therefore missing, and the checks reported that.

| Share of CPU time, up to the 90% | nelfs | Other | Network | Disk wait | Taken by the hypervisor | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Launch: the `software` server | 24% | 14% | 4% | 0% | 33% | 25% |
| Launch: the median workstation | 20% | 4% | 1% | 0% | 14% | 61% |
| Load: the largest show's primary | 35% | 18% | 5% | 0% | 14% | 29% |
| Publish: the same | 14% | 11% | 3% | 1% | 16% | 55% |
| Publish: its standby | 8% | 3% | 1% | 2% | 57% | 29% |

Workers waited for a server for 98 to 100% of their time. Launch and compile had no long tail. In load and publish, the last 400 were all in the largest show,
whose median worker published 9 times as slowly as the others. On the same machines, 06d6d31's publish phase by itself took 18.5 s, with 35% of the standby taken
by its hypervisor. So the new log has shown no gain at this size, and a loss is not ruled out.

**The launch with 10 MiB of libraries** (`--job-size 1 --phases launch --phase-timeout 4m`) failed for 3,998 of 4,000 workers. At least half were still running
after 240 s, where the limit is 128 s, and others had died of `SIGBUS`. The server sent 166 MiB/s, which is half its bare rate, and about what the workers need in all. A worker
had read 9.4 MiB on average. A round trip took 195 ms at the median and 24.7 s at the 99th percentile, and calls timed out. The median workstation had 5% of its CPU time idle,
46% in nelfs and 33% in I/O wait. So the bytes are no longer multiplied, but single replies still queue for far longer than the page lease. The one-machine
reproduction, with 32 mounts, does not show this. Whether the copies of pages that 05621f7 removed would have helped was not tried.

## With caches

**The question.** When 4,000 mounts launch together, do twelve caches share the `software` volume's load evenly, how soon, and what is the limit then: the workstations,
the caches' links, or the primary's validations? And does the launch with 10 MiB of libraries end? One machine cannot say: its servers share one link and the mounts' CPUs,
and 48,000 TLS handshakes at the onset need 4,000 mounts. The cluster has 13 servers, and 125 workstations with 4 CPUs, since 2 CPUs alone need 38 s for a launch.

### The first run

70d2a30, one run of each case. Bare TLS gave a round trip of 1.2 ms, 45,000 to 64,000 requests/s and 490 to 640 MiB/s from one server, and 397,000 requests/s from all 13. Hypervisors took 0 to 2% of nearly every host.

| Seconds, 1 MiB of libraries | Alone | 50% | 90% | Last | Limit, one server | Limit, 13 | Round trip: p50; p99 |
|---|--:|--:|--:|--:|--:|--:|---|
| Launch | 1.74 | 24.8 | 27.8 | 29.9 | 97.9 | 11.1 | 16 ms; 132 ms |
| Compile | 1.19 | 14.4 | 15.2 | 15.9 | 63.2 | 7.5 | 15 ms; 115 ms |
| Load | 0.30 | 4.05 | 4.27 | 4.62 | 11.3 | 2.1 | 18 ms; 151 ms |
| Publish | 0.06 | 9.8 | 10.5 | 10.6 | 1.7 | 1.6 | 495 ms; 3.9 s |
| Total | 3.28 | 53.0 | 57.8 | 61.0 | 174 | 22.2 | |

Every result was right. The primary advertised its caches within 2 s, and executed 2% of the launch's calls. The twelve caches answered 320,000 to 399,000 requests each, and were about 70% idle.
Together they reached 210,000 calls/s. Each made about 160 validations a second, of 120 calls, so a validation took five times the bare round trip: it waits behind the previous batch's replies in its host's one queue.

**With 10 MiB the launch collapsed again:** 3,993 workers had not finished after 180 s, and the slowest round trip took 64 s. It was expected to spread like the metadata, but page data still passed through the primary:

1. A session's first page read needs `HasHadPages`, and each needs a page lease, and both sent the whole MiB to the primary. Even with 1 MiB of libraries it sent 4.2 GB.
2. That filled its link. Validations fell to 10 to 60 a second for each cache, and leases ended, which sent further page reads to the primary. After the first 20 s the caches together answered about 300 calls a second.
3. Mounts then pinged and cancelled more: 4.1 million control requests in 180 s, which is half of what that link carries.

### The second run

**The question.** With page data kept away from the primary, heartbeats that back off and overlapping validations, do launches with 10 and 50 MiB end, and does a cache that is killed at the peak cost any call? The first run's collapse appeared on no single machine.

**The answer.** Yes, and no call failed. 1b97c19, one run of each case, on busier machines: hypervisors took 6 to 60% of the servers' CPU time, and up to 70% of a workstation's. All 13 servers gave 327,000 to 408,000 bare requests/s.

| Seconds | 50% | 90% | Last | Limit, one server | Limit, 13 | Round trip: p50; p99; slowest |
|---|--:|--:|--:|--:|--:|---|
| Launch, 10 MiB | 24.6 | 30.8 | 43.6 | 138 | 17.6 | 17 ms; 111 ms; 0.66 s |
| Compile | 13.4 | 16.7 | 27.7 | 54.3 | 8.7 | 15 ms; 125 ms; 1.0 s |
| Load | 9.1 | 10.8 | 14.0 | 13.7 | 2.5 | 33 ms; 319 ms; 2.1 s |
| Publish | 22.7 | 24.0 | 24.1 | 1.9 | 1.8 | 805 ms; 9.5 s; 10.3 s |
| Launch, 50 MiB | 36.5 | 43.1 | 91.2 | 429 | 35.1 | 16 ms; 310 ms; 4.1 s |
| Launch, 1 MiB, with a cache killed after 5.8 s | 18.8 | 24.6 | 36.0 | 140 | 10.4 | 14 ms; 116 ms; 0.54 s |

The last workers of each launch and of the compile were on workstations that had lost half of their CPU time. `show0`'s primary had lost 55 to 60%, so its workers loaded four times as slowly as the others': every
cached call waits for a validation there. Its publish is therefore no measure of the log. The `software` primary executed 1% of the launch's calls, and sent 6 MiB/s, where the first run had 151.

### Against 06d6d31

**The question.** How many times as fast as 06d6d31 are the phases on the same machines? The two runs above had no baseline, and their machines differed by more than many of the changes did.

**The answer.** For half of the workers, the launch is 5.3 to 5.9 times as fast, the compile 3.4 to 5.0 and the load 3.7 to 3.8. **For the last worker it is only 1.3 to 3.2 times**, against a target of 5.
f61541b, 06d6d31 and f61541b again, in that order, with 1 MiB of libraries. Every result was right. These machines were the busiest so far: hypervisors took 12 to 25% of the median workstation's
CPU time, 60 to 78% of the worst one's, and up to 52% of the `software` primary's. A bare round trip took 2.2 to 2.4 ms, and all 13 servers gave 309,000 to 345,000 requests/s.

| Seconds: 50%; 90%; last | 06d6d31 | f61541b, first | f61541b, second | Limit, 13 servers |
|---|--:|--:|--:|--:|
| Launch | 135; 144; 159 | 25.3; 38.8; 78.3 | 22.9; 28.2; 49.8 | 11.6 to 12.9 |
| Compile | 79.9; 83.6; 90.1 | 23.7; 30.2; 67.5 | 15.9; 21.1; 50.4 | 7.9 to 9.1 |
| Load | 15.3; 18.8; 20.2 | 4.05; 4.75; 11.8 | 4.15; 5.13; 8.96 | 1.7 to 2.7 |
| Publish | 12.8; 14.1; 14.3 | 10.5; 11.0; 11.3 | 8.82; 9.47; 9.67 | 1.5 to 2.4 |
| Total | 243; 260; 283 | 63.5; 84.8; 169 | 51.8; 63.9; 119 | 22.7 to 26.5 |

| Share of CPU time up to the 90%, second run | nelfs | Other | Network | Disk wait | Hypervisor | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Launch: the `software` primary | 14% | 11% | 3% | 1% | 36% | 35% |
| Launch: the median workstation | 22% | 12% | 2% | 0% | 12% | 51% |
| Launch: the busiest workstation | 25% | 2% | 2% | 0% | 63% | 8% |
| Publish: the largest show's primary | 27% | 14% | 4% | 2% | 14% | 39% |

Workers waited for servers for 95 to 100% of their time, 20 to 24 ms for a typical read and 107 to 298 ms for the slowest 1%.

**Why the last were last.** In the three reading phases they were on a few workstations that had lost most of their CPU time and had none idle. With 06d6d31 the queue at the server hid those.
So the mount's CPU time for each call now sets the tail. One worker alone, which ran on such a workstation, took 8.3 and 9.8 s to launch, against 6.4 with 06d6d31; whether that is the machine or the code is not known.
In the publish they were the mirrored show's, as before. Its gain of 1.3 to 1.5 leaves it at 4.4 to 7.4 times its limit, with its primary over a third idle, so it still waits for something.

The load takes 111 calls instead of 174, since a symlink no longer costs one. The overlapping validations and the weighing of caches were not measured by themselves.

## Profiles at full size

**The question.** With caches, what do a mount, a cache and the two busy primaries spend their CPU time on, and what do they wait for, when 4,000 mounts run the job?
Each earlier run says only how busy they were. One machine cannot say: batch sizes, queues and wake-ups all depend on the number of mounts and on the round trip.

**The answer**, from one run of 5fbfe53d with system-wide profiles. Launch, compile, load and publish took 21.1, 14.8, 3.8 and 8.3 s at the median, and 44.5, 32.6, 6.0 and 9.0 s for the last worker.

| Host | What it did |
|---|---|
| A cache, in the launch | Its tunnel's thread was 92% busy, and nelfs took 16% of its CPUs. It received 1.74 packets for each call ([the cause](cache-routing.md#runs-of-calls)) |
| The `software` primary | nelfs took 10% of its CPUs, a third of that for validations. It executed 1% of the calls, and got twice as many pings |
| A mount | 575 µs of CPU time for each call: 40% the FUSE request, 25% Go's scheduler, 15% receiving the reply, 9% `sysmon`, 5% the timers of hedges and heartbeats. Across those, 10% were first touches of the heap |
| A mount, in the publish | 68% of its time was package `deadline`'s scan of `/proc` |
| The mirrored show's primary, in the publish | On average 301 calls waited for space in the log, 446 for a flush, 90 for the standby's tree and 167 for the shared log file's lock. Ten checkpoints took 3.5 s of the 9. A fifth of its CPU time was first touches of the heap |

## Capacity against the number of caches

**The question.** Do one volume's calls and bytes reach 80% of linear with 16 caches, and what gives first? And how much do runs of calls to one cache gain when the caches' links are full?
One machine cannot say: 16 caches leave it too few CPUs for their clients, and its vCPUs share cores. The cluster has 17 servers, and enough workstations to stay partly idle.

**The answer.** Yes, with caches of one CPU: each of 16 delivers 91 to 99% of the calls of each of four, and 96 to 103% of the bytes. Against the two first caches it is 66 to 71% of the calls, but those machines
were faster without nelfs by as much. The primary had 8 CPUs, and 50 workstations ran 12 sessions each (`--mounts 12 --replicas 1 --capacity 2,4,8,16,16,16,8,4,2 --capacity-duration 4s`). Every answer was right.

| Caches | `stat`, thousand/s | Render mix | MiB/s | Bare TLS: thousand requests/s; MiB/s | The primary executes, of the mix | Serial mutations/s: alone; beside the `stat` calls |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 19.4, 22.7 | 18.5, 19.4 | 212, 395 | 15–17; 251–317 | 1.6–2.0% | 97, 177; 369, 205 |
| 4 | 28.7, 32.2 | 25.9, 32.2 | 611, 668 | 24–27; 473–617 | 1.4–1.8% | 109, 181; 117, 214 |
| 8 | 62.5, 76.4 | 48.6, 60.1 | 1,254, 1,279 | 45–46; 1,090–1,100 | 1.3–1.6% | 129, 137; 101, 144 |
| 16 | 120, 119, 111 | 98.6, 103, 110 | 2,529, 2,626, 2,465 | 81–89; 2,071–2,146 | 1.4–1.5% | 121, 134, 101; 171, 86, 74 |

The median workstation was at least 79% idle, and nelfs took 13 to 22% of the primary's CPUs at 16 caches. The caches' one CPU gave first: 43% of it was nelfs, and 43% the tunnel.
The mutation rates vary with what the hypervisor took from the primary, so they show no cost and rule out none under 40%.

Two earlier runs did not reach it:

- **Real mounts as the load**, 448 on 56 workstations, against caches of 3 CPUs: 243,000 and 250,000 `stat` calls/s with 16 caches, and 134,000 to 140,000 with four. The workstations were under 20% idle, so the load now uses sessions without FUSE.
  Random MiB of one 512 MiB file gave 2,400 to 2,700 MiB/s with four caches, and 3,300 and 5,300 with 16. Each chunk of such a file has one owner, so the slowest cache probably set the pace; that was not verified, and nothing was changed.
- **Caches and a primary of 4 CPUs**, before fills were shared: 150,000 `stat` calls/s with four caches, and 114,000, 71,000 and 247,000 with 16, while the primary was 8 to 22% idle. Its traffic suggested cold fills, but sixteen mutators also took a third of its CPUs.
  That run was not repeated with [shared fills](caches.md#fills-at-the-primary), so their own gain is not known.

## The final comparison

**The question.** After the changes that those profiles led to, how many times as fast as 06d6d31 is each phase with 4,000 mounts, on the same machines, and where does the time go?
And does a rolling restart of all 13 servers under the job fail any call? One machine cannot hold 4,000 mounts, and has no links to fill.

**The answer.** Half of the workers launch 6.0 times as fast, compile 5.0 times and load 4.3 times. **The last worker gains only 3.1 to 3.7 times, against a target of 5.** The restart failed no call.

14abdd90 ran three times and 06d6d31 twice, alternately, with 1 MiB of libraries, on 125 workstations of 4 CPUs and 13 servers of 8. Every result was right. A bare round trip took 1.3 to 1.5 ms, and all 13 servers gave 366,000 to 427,000
bare requests/s and 7,100 to 7,750 MiB/s. The network is a user-space tunnel with one thread on each machine, and processors differ by up to a factor of 2. Three servers were profiled during the first publish.

| Seconds: 50%; 90%; last | 14abdd90 | 06d6d31 | 14abdd90 | 06d6d31 | 14abdd90 | Times as fast, by the medians | Limit, 13 servers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | 16.8; 17.9; 30.3 | 93.9; 100; 102 | 17.6; 19.0; 31.0 | 116; 121; 127 | 23.8; 26.1; 37.9 | 6.0; 5.8; **3.7** | 10.3 to 10.9 |
| Compile | 12.2; 13.2; 19.1 | 59.9; 63.1; 64.2 | 10.8; 11.6; 17.7 | 63.1; 65.4; 70.0 | 14.4; 15.5; 24.1 | 5.0; 4.9; **3.5** | 6.1 to 8.3 |
| Load | 2.40; 3.56; 4.77 | 12.5; 13.4; 14.7 | 2.74; 5.97; 6.79 | 10.9; 13.1; 14.4 | 2.80; 3.17; 4.56 | 4.3; 3.7; **3.1** | 1.5 to 1.6 |
| Publish | 3.63; 3.94; 4.01 | 8.74; 9.05; 9.19 | 3.97; 4.14; 4.21 | 7.41; 7.71; 8.16 | 3.13; 3.44; 3.54 | 2.2; 2.1; 2.2 | 1.1 to 1.7 |
| Total | 35.0; 38.6; 58.2 | 175; 186; 190 | 35.0; 40.7; 59.7 | 198; 207; 220 | 44.1; 48.3; 70.1 | 5.3; 4.8; 3.4 | 19.6 to 22.4 |

The limit is the counted calls ÷ the bare request rate of all servers at once, plus their bytes ÷ the bare bandwidth, in the runs of 14abdd90. On a local disk the job takes 0.04 to 0.10 s, and one worker alone 3.5 to 8.0 s.

| Round trip, ms: p50; p99 | Launch | Compile | Load | Publish |
|---|--:|--:|--:|--:|
| 14abdd90 | 15–21; 46–103 | 15–17; 61–70 | 15–21; 82–226 | 164–220; 1,310–1,630 |
| 06d6d31 | 94–114; 214–319 | 85–86; 178–206 | 62–66; 159–191 | 457–503; 2,380–3,420 |

Up to the 90%, workers computed for at most 1% of their time, and waited for servers for 96 to 100%. The hosts, in the second run of 14abdd90; "other" is mostly the tunnel, whose thread is 12.5% of a server:

| Phase | Host | nelfs | Other | Kernel network | Disk wait | Hypervisor | Idle | MiB/s sent |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | The `software` primary | 14% | 13% | 3% | 1% | 11% | 59% | 7.5 |
| | Its 12 caches | 11–16% | 8–18% | 3–4% | 0% | 1–45% | 34–63% | 9–47 |
| | Median workstation | 18% | 16% | 2% | 0% | 6% | 58% | 3.1 at most |
| | Busiest workstation | 20% | 7% | 2% | 0% | **59%** | 12% | 0.7 at most |
| Compile | The `software` primary | 10% | 11% | 3% | 0% | 0% | 76% | 7.3 |
| | Its 12 caches | 11–19% | 11–19% | 3–4% | 0–1% | 4–38% | 36–61% | 5–15 |
| | Median workstation | 20% | 16% | 2% | 0% | 4% | 58% | 1.0 at most |
| | Busiest workstation | 20% | 8% | 2% | 0% | **57%** | 13% | 0.7 at most |
| Load | `show0`'s primary | 11% | 12% | 3% | 0% | 13% | 60% | 49 |
| | `show1`'s primary | 18% | 2% | 2% | 0% | **57%** | 21% | 31 |
| | Median workstation | 10% | 10% | 2% | 0% | 3% | 75% | 4.3 at most |
| Publish | `show0`'s primary | 33% | 17% | 5% | 4% | 4% | 39% | 96 |
| | Its standby | 19% | 11% | 2% | 5% | 3% | 60% | 75 at most |
| | Median workstation | 4% | 6% | 1% | 0% | 2% | 88% | 1.1 |

**Why the last were last.** In the launch and the compile they were on two to four workstations, most of which had lost 50 to 60% of their CPU time, and which were 12 to 17% idle. They made the same calls. In two loads they were in `show1`, whose primary had lost
57% in the second: every cached call waits for a validation there. In the third they were on slow workstations too. Two publishes had no long tail, and in the third the last were the mirrored show's.
In the first publish, that show's primary had on average 1,580 calls waiting for a flush of the log, 199 for the mutex of a directory's stamps, and none for space in the log.

### A rolling restart

`--fault restart --fault-phase all --fault-duration 0 --frames 10` stopped and started all 13 servers in turn, once in each phase. One run; **no call failed, and every result was right.**

| Phase | 50%; 90%; last | Slowest call | All 13 restarted after | Slowest step |
|---|--:|--:|--:|---|
| Launch | 22.6; 25.4; 39.9 s | 2.1 s | 24 s | `show1`'s server, which is not mirrored and had lost 57 to 62% of its CPU time, was ready after 4.2 s |
| Compile | 18.1; 27.7; 28.2 s | 11.5 s | 28 s | The same, 7.0 s |
| Load | 4.8; 20.0; 21.6 s | 10.1 s | 21 s | The same, 5.4 s |
| Publish | 37.3; 38.6; 38.9 s | 3.8 s | 52 s | `show0`'s first primary was in sync only after 39 s, when the workers had finished. So the 11 later servers restarted without load |

Each stop took at most 1.2 s.

### The targets for caches

| Target | Reached | What stands in the way |
|---|---|---|
| Launch, compile and load 5 times as fast | At the median, 6.0, 5.0 and 4.3. **For the last worker, 3.7, 3.5 and 3.1** | Workstations that have lost over half of their CPUs, where the mounts take half of the rest. A load has 111 calls, and follows the slowest primary |
| Within twice the limit of all links | At the 90%: launch 1.7 to 2.4, compile 1.8 to 1.9, load 1.9 to 4.1. **For the last, 2.7 to 4.7** | The same. A call also takes 2.45 packets where the limit counts 2, and the limit counts the primary's link |
| 80% of linear, to 16 caches | Calls 91 to 99% and bytes 96 to 103%, from four caches of one CPU ([above](#capacity-against-the-number-of-caches)) | Not shown for faster caches: an earlier run stopped at 250,000 calls/s. Nor for one large file |
| Four caches of one CPU, with real mounts: 3 times one server | Earlier, 3.4 times the bytes, and without FUSE 3.5 times the `stat` calls. On cold caches the read-only mix now gives 1.8 to 2.9 | One machine's mounts make fewer calls than one cache answers. Cold, the primary's one CPU is full |
| The primary executes under 5% of the render mix | 1.3 to 2.0% | |
| It validates 2,000,000 calls/s on 4 cores, on one file too | In batches of 128: 6.2 million without holds, and **3.6 million (3.6–3.7) opens of one file**, from 2.1 (1.9–2.2) at 5fbfe53d. In batches of 32: 2.0 and 1.5 million | Small batches pay for each validation's system calls. They grow by themselves when the primary is the limit |
| 2,000,000 calls/s with a p99 under 2 ms, and 100 GB/s, on 17 servers | By extrapolation only: 22 to 29 µs for each call is 3 to 4 cores of each cache, and 1,370 MiB/s for each CPU is 4.4 more, with links of 50 Gbit/s | The p99 is not measured: a bare round trip here takes 1.3 ms |
| A failed cache fails no call, and adds at most 100 ms | On a simulated clock, 71 to 90 ms, and up to 141 ms for two at once. At full size no call failed in a kill or a restart | The timeouts grow with the round trips under congestion |
| Mutations at most 10% slower | **Missed.** Beside 500,000 validated calls/s, one caller is 35% slower (32–47), and 64 are 20% slower (−1 to 22). Beside quiet caches, 18% (12–23) and none | Any other requests cost much of that: 16,000 direct `stat` calls/s cost 14% and 15%. Why is not known, since the server had CPUs to spare. Without caches, an overload costs mutations 93% |

The rows for validations and mutations are medians of three runs on an idle 32-vCPU EPYC guest, with their ranges: `go test ./test/scale -full -duration 1s`, with `-run TestValidationRate -server-cpus 4 -clients 2000`
and `-run TestMutationRateWithCaches -server-cpus 8 -clients 1000`.

## A repetition on busier machines

**The question.** On the final code, how many times as fast as 06d6d31 is each phase with 4,000 mounts, in three alternating runs of each, and has the tail shrunk? The cluster is that of the previous section, for the same reason.

**The answer.** Not settled: there is **one run of 33e721c5, between two of 06d6d31**. Hypervisors took so much of these machines that a run lasted 6 to 10 minutes instead of 2.5 to 5, and the time for the other three ran out.
Every result was right. Against the mean of those two, half of the workers were 3.3 times as fast in all, and **the last 2.2 times**. Both are below the previous section's, and every target but the load's median and 90% is missed.

A bare round trip took 2.4 to 3.1 ms instead of 1.4, and one worker alone 5.5, 11.8 and 18.4 s in the three runs, so the machines got slower throughout. In the run of 33e721c5, all 13 servers gave 313,000 bare requests/s and 6,060 MiB/s.
The second run of 06d6d31 measured the bare network for 20 ms instead of 1 s; no limit below is from it.

| Seconds: 50%; 90%; last | 06d6d31 | 33e721c5 | 06d6d31 | Times as fast, against the mean | Limit, 13 servers | Last ÷ limit |
|---|--:|--:|--:|--:|--:|--:|
| Launch | 92.7; 99.5; 133 | 36.1; 45.6; 79.6 | 148; 155; 178 | 3.3; 2.8; **2.0** | 12.7 | 6.3 |
| Compile | 87.2; 92.4; 116 | 26.1; 30.6; 50.3 | 96.4; 99.7; 110 | 3.5; 3.1; **2.2** | 9.7 | 5.2 |
| Load | 29.4; 34.0; 35.6 | 3.83; 5.03; 8.36 | 26.3; 30.5; 35.9 | 7.3; 6.4; **4.3** | 1.9 | 4.4 |
| Publish | 12.7; 13.6; 14.2 | 13.2; 13.6; 14.5 | 31.4; 33.6; 34.1 | 1.7; 1.7; 1.7 | 2.0 | 7.2 |
| Total | 222; 240; 300 | 79.2; 94.8; 153 | 302; 318; 358 | 3.3; 2.9; 2.2 | 26.3 | 5.8 |

| Round trip, ms: p50; p99 | Launch | Compile | Load | Publish |
|---|--:|--:|--:|--:|
| 33e721c5 | 28; 260 | 25; 216 | 22; 331 | 319; 5,500 |
| 06d6d31 | 91–118; 199–646 | 93–128; 449–491 | 130–143; 482–487 | 696–1,710; 3,730–11,000 |

Up to the 90%, workers of 33e721c5 computed for under 1% of their time, and waited for servers for 97 to 100%. Its hosts:

| Phase | Host | nelfs | Other | Kernel network | Disk wait | Hypervisor | Idle | MiB/s sent |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | The `software` primary | 11% | 6% | 2% | 1% | **45%** | 35% | 3.6 |
| | Its 12 caches | 6–11% | 2–12% | 1–4% | 0% | 6–61% | 30–72% | 2–18 |
| | Median workstation | 9% | 7% | 1% | 0% | 20% | 62% | 1.3 at most |
| | Busiest workstation | 21% | 1% | 2% | 0% | **60%** | 16% | 0.4 at most |
| Compile | The `software` primary | 9% | 5% | 2% | 0% | **42%** | 41% | 3.6 |
| | Its 12 caches | 7–14% | 1–13% | 1–3% | 0–1% | 5–61% | 28–70% | 1–6 |
| | Median workstation | 14% | 9% | 2% | 0% | 17% | 59% | 0.5 at most |
| | Busiest workstation | 20% | 0% | 1% | 0% | **65%** | 14% | 0.4 at most |
| Load | `show0`'s primary | 21% | 15% | 4% | 0% | 20% | 40% | 52 |
| | Median workstation | 12% | 9% | 2% | 0% | 20% | 57% | 5.0 at most |
| Publish | `show0`'s primary | 18% | 13% | 4% | 1% | 2% | 61% | 25 |
| | Its standby | 12% | 3% | 1% | 3% | **62%** | 19% | 23 at most |

**Why the last were last.** In the three reading phases they were on two to four workstations that had lost 43 to 65% of their CPU time, and were 12 to 27% idle. In the publish they were the mirrored show's, whose standby had lost 62%.
Everybody else also waited for validations at a primary that had lost 45%; in the two launches of 06d6d31 it had lost 1% and 34%.

**A loss of speed in the code is not ruled out by this run.** On quieter machines, 74bacf54 had taken 18.0; 19.9; 30.8 s for the launch, 11.0; 13.2; 18.8 for the compile, 2.61; 2.96; 3.99 for the load and 3.39; 3.80; 3.86 for the publish, which equals the previous section's.
That was one run without 06d6d31 beside it, in [farm-limits.md](farm-limits.md), which also shows [what stands in the way](farm-limits.md#a-workstations-cpu-time). No later commit has had a quiet run with 4,000 mounts.

## The code after the last tuning

**The question.** Did the changes after 74bacf54 cost speed with 4,000 mounts, or did the machines? The same cluster on fresh machines, with 06d6d31 between the runs.

**The answer: the machines.** 88b715d2 ran twice and 06d6d31 twice, alternately, and every result was right. The ratios are close to those of 14abdd90, and the last worker is at 2.6 times the limit, against 3.0 then.
That is two runs of each, not three: a wrong path in my start script had left the cluster idle for nine minutes. A bare round trip took 1.5 to 1.8 ms, and all servers gave 291,000 to 316,000 bare requests/s and 6,900 to 7,800 MiB/s.

| Seconds: 50%; 90%; last | 88b715d2 | 06d6d31 | 88b715d2 | 06d6d31 | Times as fast, by the means | Limit, 13 servers |
|---|--:|--:|--:|--:|--:|--:|
| Launch | 20.4; 22.2; 32.8 | 106; 112; 117 | 20.6; 22.3; 33.3 | 122; 130; 131 | 5.6; 5.4; **3.8** | 14.1; 12.3 |
| Compile | 14.2; 15.3; 23.5 | 68.6; 71.3; 77.4 | 16.2; 17.0; 29.8 | 76.9; 81.3; 83.4 | **4.8**; **4.7**; **3.0** | 9.6; 10.0 |
| Load | 3.4; 3.8; 5.0 | 17.3; 20.4; 21.8 | 3.4; 3.7; 5.3 | 14.6; 18.1; 18.5 | **4.7**; 5.1; **3.9** | 2.0; 1.8 |
| Publish | 5.0; 5.5; 5.6 | 17.0; 17.4; 17.6 | 5.2; 5.8; 5.8 | 9.9; 10.4; 10.5 | 2.6; 2.5; 2.5 | 1.7; 2.5 |
| Total | 43.0; 46.9; 66.8 | 209; 221; 234 | 45.4; 48.7; 74.2 | 223; 239; 244 | 4.9; 4.8; 3.4 | 27.4; 26.5 |

| Round trip, ms: p50; p99 | Launch | Compile | Load | Publish |
|---|--:|--:|--:|--:|
| 88b715d2 | 18–20; 62–63 | 18–19; 78–97 | 24–25; 99–116 | 277–294; 1,730–1,740 |
| 06d6d31 | 103–123; 229–273 | 91–105; 212–231 | 82–94; 212–243 | 604–705; 2,790–5,370 |

In the first run, up to the 90%, workers computed for at most 1% of their time, and waited for servers for 97 to 100%. Its hosts:

| Phase | Host | nelfs | Other, with the tunnel | Kernel network | Disk wait | Hypervisor | Idle | MiB/s sent |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | The `software` primary | 14% | 15% | 4% | 1% | 2% | 64% | 6.3 |
| | Its 12 caches | 12–16% | 10–17% | 3–4% | 0% | 0–30% | 44–67% | 13–36 |
| | Median workstation | 16% | 12% | 2% | 0% | 5% | 64% | 2.6 at most |
| | Busiest workstation | 21% | 3% | 2% | 0% | **60%** | 14% | 0.6 at most |
| Compile | The `software` primary | 13% | 13% | 3% | 0% | 1% | 71% | 6.4 |
| | Its 12 caches | 10–20% | 12–17% | 3–4% | 0–1% | 1–21% | 49–66% | 7–11 |
| | Median workstation | 19% | 14% | 2% | 0% | 0% | 64% | 0.9 at most |
| | Busiest workstation | 19% | 4% | 1% | 0% | **61%** | 14% | 0.5 at most |
| Load | All servers | 6–22% | 3–17% | 1–4% | 0% | 1–41% | 39–64% | 20–92 |
| | Median workstation | 13% | 11% | 2% | 0% | 1% | 73% | 6.6 at most |
| Publish | `show0`'s primary | 37% | 20% | 4% | 5% | 2% | 30% | 64 |
| | Its standby | 21% | 11% | 2% | 9% | 0% | 56% | 56 at most |

**Up to the 90%, the servers' links are the limit:** the reading phases are within 1.6 to 2.0 times theirs, and each server's tunnel takes about one of its eight CPUs. **The last workers** of the launch and the compile were on one to four workstations that had lost 45 to 61% of their CPU time.
In the publish they were the mirrored show's, whose median worker took 2.5 to 2.8 times as long as the others'.
