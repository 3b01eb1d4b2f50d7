# One worker for each CPU

## Problem

At 06d6d31, jobs that read took 3.1 times the floor that their round trips allow through the mount. A read-only prototype in C served each upcall on its caller's CPU, woken by a BPF program, and took 0.51 of that time. An upcall cost 5.5 µs in it, against 13. On a Xeon guest with Linux 7.3 and five client CPUs, in ms:

| | `gcc -MM` | Ten `gcc -S` | The same, busy CPUs | Python | `git status` |
|---|--:|--:|--:|--:|--:|
| 06d6d31 | 1,020 | 1,503 | 2,716 | 1,367 | 302 |
| Prototype | 548 | 666 | 1,351 | 809 | 156 |

Pinned workers lost on busy CPUs, at 2,521 ms, so that column has sleeping readers. The prototype's handlers and server were also smaller than the product's.

The first design below gained little, and stayed off. [The second](#where-a-calls-time-went) is the mount's only one.

## First design

`NELFS_CPU_WORKERS=1` replaced the [followers and watchers](run-to-completion.md) by `cpuDispatcher`. Commit c274d93 removed both.

- A second program on `fuse_request_send` wakes the pinned worker of the caller's CPU through a ring buffer. It is separate from the [annotation](request-annotation.md), because its rings belong to one connection and must end with its process.
- The worker replies under `SCHED_IDLE`, so the caller resumes in its place. While it is still runnable, the next request wakes nobody.
- If that worker is busy, or another thread needs the CPU, the program wakes an ordinary reader. So one worker for each CPU is enough.
- Workers belong to a connection. With 60 volumes on 32 CPUs they took 1,500 threads, so a process now has at most two for each CPU.
- A RELEASE, a FORGET and a skipped run wake nobody. One goroutine polls the device each millisecond for them.
- While the CPUs have no idle time, the program is disabled and the device wakes the readers, as before.

### Measurements

An idle 32-vCPU EPYC guest with Linux 6.18; `nelfs bench --job-size 30` through the mount; seconds, as the median (range) of three alternating runs. The server has three other CPUs.

| Workers, CPUs | Variant | Build | Import | Render |
|---|---|---|---|---|
| 4, 5 | 06d6d31 | 1.94 (1.77–2.10) | 1.88 (1.63–2.00) | 0.97 (0.83–1.07) |
| | Switch by idle time | 1.17 (1.14–1.22) | 1.33 (1.28–1.34) | 0.72 (0.72–0.72) |
| | Switch by run queue | 1.28 (1.28–1.34) | 1.42 (1.27–1.57) | 0.84 (0.78–1.41) |
| 8, 5 | 06d6d31 | 1.44 (1.26–1.49) | 3.02 (2.56–3.02) | 0.74 (0.69–0.90) |
| | Idle time | 1.34 (1.30–1.46) | 2.97 (2.78–3.23) | 0.77 (0.74–0.77) |
| | Run queue | 1.27 (1.18–1.49) | 2.81 (2.58–3.33) | 0.71 (0.66–0.72) |
| 4, 5 with five busy loops | 06d6d31 | 2.66 (2.58–2.97) | 3.91 (3.58–4.35) | 1.36 (1.21–1.38) |
| | Idle time | 2.63 (2.37–3.19) | 3.98 (3.51–4.16) | 1.51 (1.16–1.64) |
| | Run queue | 2.53 (2.40–2.83) | 4.00 (3.23–4.16) | 1.61 (1.43–1.70) |
| 4, 29 | 06d6d31 | 1.27 (1.19–1.41) | 1.39 (1.33–1.45) | 0.80 (0.77–0.81) |
| | Idle time | 1.26 (1.22–1.26) | 1.56 (1.50–1.58) | 0.80 (0.78–0.86) |
| | Run queue | 1.33 (1.25–1.43) | 1.72 (1.55–1.77) | 0.85 (0.83–1.08) |

"Switch by run queue" ignores idle time. It checks the caller's run queue for each request, and is disabled for 200 ms when readers get half of the requests. A parallel `stat` on 29 CPUs took 2.1 ms at 06d6d31, 3.4 with the switch by idle time and 2.3 with this one. So the tree has the switch by idle time together with the check of the run queue.

An earlier set of runs, with four workers on five CPUs and the switch by idle time, gave 0.76, 0.72 and 0.70 of 06d6d31's times through the mount, and 0.78, 0.89 and 0.85 under `nelfs run`. The same build without workers took 0.98, 1.16 and 0.93 through the mount. In the jobs, CPU workers answered over 90% of the requests, and a tenth of all had been read by another worker first.

The tree's combination was then measured against the same code without workers. In these runs an idle worker ended after 10 s, not 1 s.

| Workers, CPUs | Variant | Build | Import | Render |
|---|---|---|---|---|
| 4, 5 | Off | 1.77 (1.58–1.83) | 1.65 (1.49–1.68) | 0.87 (0.85–0.98) |
| | On | 1.17 (1.16–1.36) | 1.41 (1.10–1.70) | 0.89 (0.79–1.12) |
| 4, 29 | Off | 1.11 (1.09–1.23) | 1.31 (1.19–1.47) | 0.74 (0.69–0.84) |
| | On | 1.23 (1.14–1.31) | 1.65 (1.62–1.66) | 0.88 (0.84–0.92) |
| | On, with every CPU's worker started at once | 1.20 (1.10–1.36) | 1.64 (1.39–1.66) | 0.75 (0.74–0.86) |

The check of the run queue brought the parallel `stat` to 2.4 ms, against 1.9 without workers. It may cost a part of the gain on five CPUs. The commit "Try a switch by the caller's run queue" has both earlier variants.

### Why the gain was not general

The gain is 1.4 times only where the prototype was measured: with few CPUs, of which none is wholly idle. No follower starts there. With idle CPUs the followers already answer on the caller's CPU, and 06d6d31 is as fast on 29 CPUs as the workers are on five. One caller's `stat` of nine upcalls takes about 400 µs on this guest either way.

My reading was that the number of upcalls now matters more than their dispatch: a path call makes four or five, and one of them needs the server. Why imports lose on 29 CPUs is not established; starting the workers early does not explain it. I had expected the workers to gain on many CPUs too, because a follower ends whenever its caller computes for 100 µs.

## Where a call's time went

That reading was half wrong: the dispatch still cost more than the upcalls. The job is `job-import`'s: four workers start Python interpreters, each of which makes 900 round trips, with 5.1 upcalls for each through the mount. The figures are µs of CPU time for each round trip, from `perf record` at 4 kHz on the EPYC guest with Linux 6.18, with five CPUs for the client and three for the server. Each column is one run. Sampling slows the job by a fifth and misses about as much, so the sums are near the unsampled time.

| Through the mount | Followers | First design | Second | Second, `nelfs run` |
|---|--:|--:|--:|--:|
| The program itself; 35 on a local disk | 62 | 67 | 52 | 59 |
| FUSE and the BPF programs in the caller | 32 | 39 | 19 | 8 |
| Signalling a worker's ring | | 19 | under 2 | under 2 |
| Context switches | 35 | 29 | 23 | 11 |
| Changes of policy | 17 | 31 | 29 | 13 |
| Reading the device, mostly its lock | 13 | 28 | 10 | 3 |
| Writing the reply and waking the caller | 58 | 29 | 19 | 9 |
| The loops, `epoll` and yields | 74 | 48 | 26 | 14 |
| Go's scheduler, monitor and collector | 26 | 23 | 2 | 2 |
| Handlers, with `/proc`, `bpf(2)` and allocation | 72 | 58 | 47 | 34 |
| The client, TLS and the socket | 52 | 51 | 48 | 50 |
| Polling, for the server or for an upcall | 108 | 61 | 64 | 71 |
| **Elapsed, without sampling** | **633** | **562** | **379** | **339** |

The server spent another 55 to 68 µs of CPU time on each, of which 9 were the file system's. A bare TLS round trip takes 20 µs there in a loop. In the job, sending alone takes that long, since the program's own work has emptied the caches. The same machine switches between two threads of one CPU in 3 µs, changes a policy in 2.7, and wakes a thread on another CPU in 30 to 35.

**So the prototype's gain was not all in its dispatch.** Its round trip took 26 µs and the product's takes 110 to 140. Four causes were the first design's own:

1. **The caller often did not preempt the worker.** The mount is in another scheduling group than its callers, as under systemd, or with autogroups after `setsid`. In a trace, the worker ran on after a fifth of its replies, and slept. The next request then needed a signal.
2. **A signal is an interrupt to the same CPU, and the tracepoint runs under the queue's lock** since Linux 6.18. It costs about 20 µs in this guest, during which every other CPU's request and read spun. That is why imports lost with more CPUs.
3. **The mount's own threads made CPUs look busy.** Go's monitor woke 10,000 times a second, and two goroutines slept for 1 ms, which wakes several threads each time. Each such thread on a caller's CPU sent its request to a reader.
4. **One rule for the whole process decided about polling.** Four pollers on five CPUs leave no idle time, so it stopped them, and disabled the workers, for much of the job.

## Second design

- After its reply a worker yields up to eight times under `SCHED_IDLE`. Signals fell to 3% of the requests.
- The BPF program tells each request's worker whether another thread wants that CPU. Only then does the worker sleep and take the raised priority. So the mount reads no load, and never changes all threads' priority.
- Workers belong to the process, three to a CPU, and one program serves 16 busy volumes. A job that alternates between volumes keeps its worker.
- One supervisor sleeps in `ppoll`, and does the work of both goroutines. Go's monitor has a timer slack of 2 ms.
- With eight CPUs or more, a second program on `sched_entry_tp` sends the signals, outside the lock.
- The program loads at the start, in 50 ms. Loading it at the first busy moment would add that to each mount of a farm's first job.

### Busy CPUs

The prototype's pinned workers had lost there, so I expected to keep a switch to readers. Milliseconds for each interpreter, with two workers and two busy loops on two CPUs of the shared Xeon guest; three runs each.

| If the CPU is shared | ms |
|---|---|
| 06d6d31 | 892, 981, 968 |
| **The pinned worker serves the request, and sleeps** | 699, 769, 725 |
| The same, with the mount's autogroup at nice -20 | 743, 835, 847 |
| The pinned worker yields with the default policy | 1,172, 1,210, 1,159 |
| The program wakes a reader | 1,238, 1,192, 1,077 |
| No program; the device wakes a reader | 826, 804, 893 |

A yield does nothing between scheduling groups: that variant made 4.5 million.

A signal to a reader costs more than the device's own wake-up. So a connection returns to its readers for a second when they serve three quarters of its requests. On the same guest, in three runs each:

| ms for each interpreter | 06d6d31 | Workers | With that rule |
|---|---|---|---|
| 16 workers on two CPUs | 3,342, 3,801, 3,365 | 2,949, 3,303, 3,457 | 2,834, 2,924, 2,459 |
| One, on a CPU that the mount may not use | 380, 517, 403 | 684, 763, 700 | 593, 665, 660 |

The second case remains a loss: 06d6d31 had polling readers there.

### Variants that are not in the tree

Milliseconds for each interpreter on the EPYC guest; medians of three runs through the mount, on 5 and on 29 CPUs.

| Variant | 5 | 29 | |
|---|--:|--:|---|
| The tree | 426 | 408 | Other runs gave 341 and 393, so 5% is noise |
| The worker keeps `SCHED_IDLE` between the upcalls of a walk | 405 | 381 | It would run handlers under that policy. A stop of the world also stops the supervisor, so one starved worker could stall the mount for a second |
| 64 yields | 404 | 393 | |
| The monitor keeps its slack | 396 | 410 | The slack stays for [sparse calls](idle-cost.md) |
| `GOGC=off` | 427 | 449 | New pages cost more than collections |

FUSE over io_uring was not measured again, since it needs a setting of the whole machine. In [jobs](run-to-completion.md) it had been as fast as the followers with idle CPUs, and 0.6 to 0.95 of their time on four CPUs. The workers have that gain without the setting, so its 870 lines went. It would avoid the single queue, which matters beyond about 20 callers.

## Result

The second design as it first landed, against 06d6d31, with the other changes of that time. `nelfs bench --job-size 30` with four workers on the EPYC guest; seconds, as the median (range) of three alternating runs.

| Client's CPUs | Interface | Job | 06d6d31 | Workers | Ratio |
|---|---|---|--:|--:|--:|
| 5 | Mount | Build | 1.75 (1.46–2.02) | 1.18 (1.04–1.19) | 0.67 |
| | | Import | 1.81 (1.68–1.87) | 1.16 (1.07–1.21) | 0.64 |
| | | Render | 0.93 (0.80–1.07) | 0.56 (0.53–0.65) | 0.61 |
| | `nelfs run` | Build | 1.05 (0.98–1.33) | 0.78 (0.71–0.84) | 0.74 |
| | | Import | 1.22 (1.05–1.36) | 0.83 (0.78–0.90) | 0.68 |
| | | Render | 0.68 (0.60–0.77) | 0.48 (0.47–0.49) | 0.72 |
| 29 | Mount | Build | 1.37 (1.35–1.42) | 1.10 (1.07–1.15) | 0.80 |
| | | Import | 1.34 (1.31–1.36) | 1.23 (1.08–1.28) | 0.92 |
| | | Render | 0.77 (0.77–0.79) | 0.62 (0.55–0.63) | 0.80 |
| | `nelfs run` | Build | 0.91 (0.90–0.99) | 0.83 (0.75–0.89) | 0.91 |
| | | Import | 0.98 (0.97–1.12) | 0.94 (0.89–1.00) | 0.96 |
| | | Render | 0.49 (0.45–0.63) | 0.49 (0.45–0.51) | 1.00 |
| 5, with five busy loops | Mount | Build | 2.61 (2.31–2.62) | 1.85 (1.80–1.86) | 0.71 |
| | | Import | 3.39 (3.11–3.58) | 2.63 (2.41–2.66) | 0.78 |
| | `nelfs run` | Build | 1.35 (1.35–1.39) | 1.32 (1.29–1.35) | 0.98 |
| | | Import | 1.89 (1.72–1.97) | 1.74 (1.73–1.86) | 0.92 |

The whole series took 0.69 of the CPU time. Two cases lost. A read of 1 MiB took 1.39 ms instead of 1.21, since the threads of its parts no longer polled; they now do again. And 32 callers on 20 CPUs made 16,000 `stat` calls a second through the mount, against 23,000 in an earlier series. That led to the second program.

With the later changes, and the other work of that day. **The host withheld the CPUs for up to 34 s in a run.** The script's timeout also cost 06d6d31 one run of the six jobs, so both of its times stand here. Milliseconds, on five CPUs.

| Job | Mount: 06d6d31 | Workers | Ratio | `nelfs run`: 06d6d31 | Workers | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Build | 1,680, 1,760 | 1,290 (1,170–1,460) | 0.75 | 1,060, 1,180 | 866 (851–984) | 0.77 |
| Import | 1,990, 2,170 | 1,200 (1,090–1,270) | 0.58 | 1,070, 1,200 | 1,000 (853–1,040) | 0.88 |
| Render | 972, 1,140 | 630 (560–712) | 0.60 | 580, 611 | 537 (529–555) | 0.90 |
| Git | 1,080, 1,040 | 860 (810–871) | 0.81 | 822, 1,010 | 790 (784–825) | 0.86 |
| Copy | 951, 935 | 697 (676–784) | 0.74 | 852, 978 | 761 (638–808) | 0.83 |
| Extract | 779, 786 | 504 (466–572) | 0.64 | 659, 735 | 532 (497–544) | 0.76 |
| Import, with 100 µs added | 2,270 (1,920–2,740) | 1,600 (1,490–1,730) | 0.70 | 1,700 (1,680–1,780) | 1,380 (1,240–1,410) | 0.81 |

On 20 CPUs, with 12 for the server:

| | 06d6d31 | Workers | Signals under the lock |
|---|--:|--:|--:|
| 16 interpreters through the mount, ms | 1,119 (929–1,184) | 574 (535–682) | 716, 547 |
| 32 of them | 1,408 (1,237–1,707) | 1,373 (1,180–1,726) | 4,189, 3,706 |
| 16 under `nelfs run` | 596 (545–647) | 433 (404–503) | 388 |
| 32 of them | 1,021 (946–1,106) | 901 (827–1,184) | 1,028 |
| 32 callers' `stat` through the mount, calls/s | 22,000 | 29,000 | 22,000 |
| The same under `nelfs run` | 97,000 | 90,000 | 90,000 |

So the second program stays. The targets of 0.5 and 0.55 are missed, and those for 32 callers by far. A single caller's loop under `nelfs run` is slower than with the channel: 116 µs for a `stat` against 84 in an earlier series, and 469 for an open against 299. A read of 1 MiB took 1.49 ms (1.25–1.73) against 1.17 and 1.35, so that loss may remain.

## What stands in the way

- **The round trip** is 40% of a call under `nelfs run`, and five times a bare one. No part of it exceeds a sixth.
- **Each upcall costs about 25 µs here**, of which 17 are the kernel's. A walk's inner components could be answered from the last known names while its call is in flight, which would hide up to 80 µs of a path call, and more on a real network. That needs proof that a further request follows, since a covering mount ends a walk without one.
- **A connection has one queue and one lock**, whatever the number of CPUs.

Not measured: bare metal, where an interrupt is far cheaper, and a real network.

## A profile after the second design

`perf record` on the EPYC guest with Linux 6.18, one run of each column. The jobs are build, import and render with four workers on five CPUs; the loops are a `stat` of depth 8 on 20 CPUs, with 12 for the server. Shares of the client's CPUs, in percent.

| | Jobs, mount | Jobs, `nelfs run` | 16 callers, mount | 32, mount | 16, `nelfs run` | 32, `nelfs run` |
|---|--:|--:|--:|--:|--:|--:|
| Idle, with the set-up | 49.9 | 51.9 | 25.9 | 17.6 | 31.8 | 24.2 |
| The programs, and the kernel in them | 14.2 | 15.6 | 12.4 | 19.0 | 7.9 | 8.6 |
| Polling for the server | 9.5 | 11.9 | 7.0 | 3.2 | 23.1 | 21.4 |
| Writing the reply, and waking the caller | 5.0 | 2.8 | 15.5 | 18.0 | 5.2 | 5.6 |
| Changes of policy | 3.4 | 1.6 | 8.3 | 4.5 | 2.7 | 2.0 |
| Reading the device | 2.1 | 1.1 | 9.1 | 6.7 | 1.7 | 1.5 |
| `sendto` | 2.1 | 2.3 | 2.1 | 1.9 | 5.3 | 5.4 |
| The count of skipped runs | 1.2 | 0.3 | 2.7 | 2.6 | | |
| go-fuse | 1.0 | 0.6 | 2.0 | 2.6 | 1.0 | 1.2 |
| Waiting for the mount's own locks | | | 0.4 | | 1.7 | 1.9 |

**I had expected one serial bottleneck for 32 callers, and found none in the mount.** Through the mount, the kernel's spin locks take 6 to 9%, and its interrupts for wake-ups 13 to 22%. Under `nelfs run`, one caller already needs 133 µs of its CPU for a call, so 20 CPUs allow 150,000 a second at most. Through the mount it needs 275 µs, which allows 73,000. The targets of 250,000 and 100,000 need a cheaper call, not less contention. One defect did show: a request that no worker took mapped and unmapped 1 MiB, which with its TLB shootdowns took 6% at 32 callers. Small replies are now allocated.

The single caller's loop under `nelfs run` stays slower than with [the channel](library-channel.md), which made no upcall. By the profile, the upcall takes about 40 µs.

### Upcalls that jobs do not need

`job-build` makes 39,214 LOOKUPs through the mount, for about 6,000 calls with a path, most of which fail.

| Idea | Why it is not built |
|---|---|
| Fail the first LOOKUP, if the server has found no file at the end | `fuse_dentry_revalidate` invalidates that dentry after any error but `ENOMEM` and `EINTR`, with its mounts and working directories |
| Answer inner components from the last known names while the call is in flight | It could hide the polling of path calls: at most 13% of these jobs on loopback. A wrong guess needs `ESTALE`, which the kernel retries once, and the mount [already depends on that retry](second-walk.md). The library can repeat its call; a plain program cannot |
| Answer an `fstat` from its open's reply | Another client's write may return between the two calls |
| Let the server continue after `..` | No job has one. The loader's `lib/../lib` needs no help from the server, and now costs nothing ([shared-libraries.md](shared-libraries.md)) |

### Result

`nelfs bench --job-size 30` with four workers, on the idle EPYC guest with five CPUs for the client and three for the server; the median (range) of three alternating runs. "Now" has [the work on sparse calls](sparse-calls.md), and that day's changes to the server.

| ms | Mount: 06d6d31 | Now | Ratio | `nelfs run`: 06d6d31 | Now | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Build | 1,880 (1,740–1,880) | 1,150 (1,080–1,280) | 0.61 | 1,010 (947–1,010) | 781 (768–905) | 0.77 |
| Import | 1,780 (1,760–1,850) | 1,180 (1,150–1,320) | 0.66 | 1,190 (1,140–1,240) | 875 (762–936) | 0.74 |
| Render | 880 (821–966) | 631 (612–723) | 0.72 | 674 (664–699) | 473 (418–494) | 0.70 |
| Git | 1,090 (1,030–1,130) | 836 (821–860) | 0.77 | 907 (895–1,040) | 717 (663–770) | 0.79 |
| Copy | 941 (928–1,030) | 690 (662–712) | 0.73 | 875 (869–983) | 637 (614–647) | 0.73 |
| Extract | 744 (703–770) | 494 (470–563) | 0.66 | 737 (652–764) | 509 (502–514) | 0.69 |
| Geometric mean; of the first three | | | 0.69; 0.66 | | | 0.74; 0.74 |

| A path of depth 8 | Mount: 06d6d31 | Now | `nelfs run`: 06d6d31 | Now |
|---|--:|--:|--:|--:|
| `stat` in a loop, µs | 275 (265–286) | 307 (304–309) | 83 (82–87) | 106 (102–108) |
| `open` and `close` in a loop, µs | 312 (307–314) | 342 (331–370) | 267 (249–285) | 372 (365–383) |
| The mount's CPU time for a `stat` every 20 ms, µs | 2,885 (2,636–3,190) | 551 (502–655) | 2,157 (1,926–2,323) | 368 (367–399) |
| Its context switches | 87 | 18 | 74 | 4 |
| 32 callers' `stat`, calls/s (20 CPUs; 12 for the server) | 21,900 (12,400–23,800) | 22,800 (20,300–23,100) | 47,000 (41,800–60,900) | 79,200 (77,700–79,900) |

A read of 1 MiB through the mount: 1.12 ms (1.07–1.25) against 1.10 (1.00–1.20), so that loss is gone.

A second series, with the later changes to the server, gave geometric means of 0.64 and 0.70, and 0.62 and 0.68 for the three jobs that read. The whole series took 0.63 of the CPU time.

| ms | Mount: 06d6d31 | e229e8cb | `nelfs run`: 06d6d31 | e229e8cb |
|---|--:|--:|--:|--:|
| Build | 1,750 (1,580–1,830) | 1,070 (1,040–1,240) | 1,150 (999–1,250) | 766 (757–851) |
| Import | 1,790 (1,510–1,860) | 1,110 (990–1,400) | 1,200 (1,090–1,280) | 848 (768–853) |
| Render | 939 (899–1,190) | 580 (519–746) | 690 (585–796) | 457 (444–521) |
| Git | 1,090 (989–1,130) | 704 (693–832) | 999 (837–1,040) | 697 (669–763) |
| Copy | 932 (885–1,090) | 639 (609–747) | 893 (833–950) | 695 (649–697) |
| Extract | 738 (731–804) | 485 (459–517) | 711 (679–759) | 490 (464–503) |

The targets of 0.55 and 0.6 are still missed. Through the mount an upcall takes about 24 µs, and the profile above has no part of it that exceeds a third. [upcall-cost.md](upcall-cost.md) continues from here.
