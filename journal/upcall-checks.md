# What an upcall costs in the handlers

## The problem

In a profile of the five parallel jobs of `nelfs bench`, the handlers took 34% of the mount's CPU time, and 12 of those
points were the client's calls. Reading credentials took 7 points, registers 2.4, paths 1.4, and allocation in the whole
process 6. Each lookup also took about fifteen locks that all callers share.

Upcalls and round trips at `--job-size 30`, with each job's cleanup and without its writes' round trips:

| Job | LOOKUP | Other upcalls | Round trips |
|---|--:|--:|--:|
| Build | 40,200 | 5,200 | 8,800 |
| Import | 56,100 | 16,400 | 14,100 |
| Render | 12,900 | 3,100 | 3,700 |
| git | 12,800 | 8,700 | 7,800 |
| Copy | 6,400 | 7,000 | 6,400 |

So a job is mostly lookups that a plan answers. The machine is the shared 32-vCPU guest of [jobs.md](jobs.md).

## Credentials

| Option | Result |
|---|---|
| A BPF program that reads `task->cred` | 2 µs in a prototype, but it must declare a GPL-compatible license. |
| Count the calls that can change credentials, and keep `/proc`'s answer while the count stays | Chosen. One memory read. |

- `sys_enter` fires before the change. A thread therefore has no generation from then until its next system call.
  An io_uring worker makes none, and so is always read from `/proc`.
- The tracepoint does not show the ABI, so the 32-bit numbers count for every process. On amd64 that makes `select`,
  `sendmsg`, `fchdir` and a few others cost one more read.
- The 32-bit `execve` has the number of `munmap`, which compilers call constantly. `sched_process_exec` replaces it for a
  main thread. Any other thread frees its ID in `execve` without an exit, so there the number still counts.
- The first version relied on `sched_process_exit` alone. Linux 6.1 wakes `pthread_join` before that, and a new thread
  then used the joined thread's library channel with its credentials. `exit` now counts too.
- A generation has 30 bits. Nothing is kept for more than a second, so a repeated value cannot match.
- The kernel skips a raw tracepoint's program that is already running on the CPU. Under a real-time thread that preempted
  a loop of 8 million system calls 10,000 times, its `recursion_misses` stayed 0. That proved nothing, since the
  kernel had no preemption: see [skips-1](bugs/skips-1.md).

## Registers

`/proc/TID/syscall` took 6.5 µs, and says only "running" until the caller sleeps. A worker with a real-time policy
preempts its caller before that.

| Option | Result |
|---|---|
| The raw tracepoint | Without a license it has the number, but no arguments. |
| The perf tracepoint alone | Not built. The kernel skips its programs while a `bpf` call on that CPU uses a map. |
| One perf tracepoint for each system call | Not built. Detaching one takes 240 to 290 ms. |
| The perf tracepoint records, and both programs count | Built in 6a9afcc, removed in 8a5e2fd. Unequal counts showed a skipped call. |
| `/proc`, once for each system call | Kept. |

A local `getppid` takes 77 to 96 ns longer with the raw program, and another 133 to 166 ns with the recorder. The mount and
the server pay that too, for each of their own system calls. The recorder saved 26 µs in a profile of the loop below, but
made no call or job measurably faster, and the mount no longer uses a real-time policy.

A record also does not show that its call has returned, so io_uring's requests and core dumps needed exceptions.

Reading the path still takes 6 µs for each system call. `bpf_probe_read_user` needs the license.

## Locks and garbage

The thread and call tables are sharded, and a lookup that finds a directory unchanged takes no shared lock. A 24 MiB
ballast (1ab462e, removed in b21f1a6) made collections rarer. In a loop of `stat`, a failed `open`, `open`, `fstat`, `read` and `close` at depth 8
(31 upcalls), these changes and the recorder took the handlers from 204 to 135 µs, and collection from 61 to 37 µs.
Each figure is one profile, with credentials already cached.

go-fuse takes 1.2 µs of an upcall. Bypassing it for LOOKUP was not built: it answers an INTERRUPT for an unknown request
with `EAGAIN`, on which the kernel sends that again at once.

## What each change gains

None of the gains in the profiles stands out in whole calls. These are medians of three alternating runs at 680c205,
through the mount on a quiet machine, with the client on 5 CPUs and the server on 3. Calls ran for 0.2 s and jobs at
`--job-size 25`; the 32 callers had all CPUs. The sharded tables are in every row.

| Switched off | `stat`, µs (range) | Five computing callers | Busy | Build, s | Import, s | 32 callers, calls/s |
|---|--:|--:|--:|--:|--:|--:|
| Nothing | 456 (440–517) | 1,040 | 1,450 | 1.75 | 1.66 | 14,700 |
| The credential cache | 510 (434–569) | 1,020 | 1,140 | 1.76 | 1.82 | 14,700 |
| The recorder | 390 (355–514) | 939 | 1,170 | 1.38 | 1.69 | 15,900 |
| Lookups without a lock | 484 (477–500) | 908 | 1,240 | 1.40 | 1.58 | 11,000 |
| The ballast | 404 (365–472) | 923 | 1,200 | 1.18 | 1.59 | 15,700 |
| All four | 396 (396–436) | 1,070 | 1,410 | 1.28 | 1.73 | 13,800 |

The recorder and the ballast gained nothing, and were removed. The handlers take about 4 µs of an upcall's
45; the rest is the round trip, the kernel and [scheduling](run-to-completion.md).

A second series at 9802666, after the real-time policy had gone, used 0.4 s and `--job-size 40`. Single runs differ by up to 80%.

| Variant | The loop, all on one CPU, µs | `stat`, µs | Five computing callers | Busy | Build, s | Import, s |
|---|--:|--:|--:|--:|--:|--:|
| All four off | 1,863 | 402 | 870 | 1,900 | 2.06 | 2.49 |
| Kept: the cache and lookups without a lock | 1,761 | 369 | 758 | 1,790 | 2.01 | 2.29 |
| Also the recorder | 1,781 | 383 | 710 | 1,660 | 1.92 | 2.04 |
| Also the ballast | 1,826 | 408 | 952 | 1,570 | 2.15 | 2.64 |

## Fewer upcalls and round trips

| Option | Result |
|---|---|
| Forward `getxattr` and `listxattr` with the path | Built: one round trip instead of two. |
| Cache directory dentries, and validate a version of the namespace at the last component | Not built. A call that ends at a cached directory, such as `O_PATH` or `readlink`, would not reach the server. |
| `FOPEN_NOFLUSH` for read-only files | Not built. Closing any descriptor ends the process's POSIX locks, and only FLUSH shows that. |
| [Predict](preload.md#mutations) a mutation's lookups without the library | Not built. It would save about a sixth of git's round trips, and few in the other jobs but the copy. But a wrong prediction uses up the kernel's one retry after `ESTALE`, and under Landlock a `mkdir` of an existing directory could give `EACCES`. |
