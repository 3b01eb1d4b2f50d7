# One worker for each CPU

## Problem

At 06d6d31, jobs that read took 3.1 times the floor that their round trips allow through the mount. A read-only prototype in C served each upcall on its caller's CPU, woken by a BPF program, and took 0.51 of that time. An upcall cost 5.5 µs in it, against 13. On a Xeon guest with Linux 7.3 and five client CPUs, in ms:

| | `gcc -MM` | Ten `gcc -S` | The same, busy CPUs | Python | `git status` |
|---|--:|--:|--:|--:|--:|
| 06d6d31 | 1,020 | 1,503 | 2,716 | 1,367 | 302 |
| Prototype | 548 | 666 | 1,351 | 809 | 156 |

Pinned workers lost on busy CPUs, at 2,521 ms, so that column has sleeping readers. The prototype's handlers and server were also smaller than the product's.

## Design

`NELFS_CPU_WORKERS=1` replaces the [followers and watchers](run-to-completion.md) by `cpuDispatcher`. **It is off.**

- A second program on `fuse_request_send` wakes the pinned worker of the caller's CPU through a ring buffer. It is separate from the [annotation](request-annotation.md), because its rings belong to one connection and must end with its process.
- The worker replies under `SCHED_IDLE`, so the caller resumes in its place. While it is still runnable, the next request wakes nobody.
- If that worker is busy, or another thread needs the CPU, the program wakes an ordinary reader. So one worker for each CPU is enough.
- Workers belong to a connection. With 60 volumes on 32 CPUs they took 1,500 threads, so a process now has at most two for each CPU.
- A RELEASE, a FORGET and a skipped run wake nobody. One goroutine polls the device each millisecond for them.
- While the CPUs have no idle time, the program is disabled and the device wakes the readers, as before.

## Measurements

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

## Why the gain is not general

The gain is 1.4 times only where the prototype was measured: with few CPUs, of which none is wholly idle. No follower starts there. With idle CPUs the followers already answer on the caller's CPU, and 06d6d31 is as fast on 29 CPUs as the workers are on five. One caller's `stat` of nine upcalls takes about 400 µs on this guest either way.

So my reading is that the number of upcalls now matters more than their dispatch: a path call makes four or five, and one of them needs the server. Why imports lose on 29 CPUs is not established; starting the workers early does not explain it. I had expected the workers to gain on many CPUs too, because a follower ends whenever its caller computes for 100 µs.

## Not measured

A second kernel, bare metal, FUSE over io_uring, an added network delay, and the CPU time of sparse calls.
