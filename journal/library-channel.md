# The library's channel and split opens

**Problem.** Under `nelfs run`, the jobs' time went to upcalls. The `fuse_request_send` tracepoint counted these at `--job-size 30`:

| | GETXATTR | LOOKUP | GETATTR and IOCTL | After: GETXATTR | LOOKUP | GETATTR and IOCTL |
|---|--:|--:|--:|--:|--:|--:|
| Build (`cc1`) | 5,366 | 3,008 | 505 | 155 | 873 | under 60 |
| Import | 8,666 | 7,220 | 2,016 | under 60 | 3,565 | 92 |
| Render | 3,566 | 4,714 | 30 | under 60 | 1,150 | under 60 |

## Who serves the shared memory

The fastest prototype had one thread poll all channels and multiplex their calls. `client.Call` blocks, so that needs a second client,
and it costs a CPU. Nearly as fast was a futex between two threads pinned to one CPU, but a program can see its affinity.

Pinning only the mount's thread has that effect if the caller never sleeps. The worker moves to the CPU of the last request.
At first it had `SCHED_FIFO`, so that the caller's `FUTEX_WAKE` returned when the reply was there.

Mean µs, and seconds for jobs; medians of three on a quiet 32-vCPU machine, with 5 CPUs for the client. B is five computing
callers, and C adds five busy loops. The first row is the same build in two sets of runs, so differences below 20% are noise.

| Option | `stat` | B | C | `open` + `close` | B | C | Build | Import | Render |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The caller polls while CPUs are spare | 87, 97 | 174, 175 | 241, 266 | 244, 312 | 628, 729 | 739, 809 | 1.21, 1.46 | 0.77, 0.83 | 0.67, 0.79 |
| It never polls | 93 | 135 | 238 | 293 | 615 | 755 | 1.23 | 0.84 | 0.69 |
| It always polls, with `sched_yield` | 86 | 152 | 3,090 | 298 | 595 | 3,730 | 1.23 | 0.75 | 0.62 |
| First row, the worker has the mount's policy | 98 | 142 | 238 | 378 | 713 | 820 | 1.38 | 0.80 | 0.79 |
| First row, the worker is not pinned | 96 | 182 | 279 | 336 | 671 | 880 | 1.43 | 0.95 | 0.79 |
| First row, it moves before the request | 90 | 155 | 267 | 288 | 818 | 817 | 1.33 | 0.80 | 0.82 |
| First row, opens are not split | 93 | 145 | 246 | 382 | 1,090 | 1,270 | 1.39 | 0.93 | 0.79 |
| No channel, and so no split | 118 | 207 | 314 | 408 | 1,240 | 1,320 | 1.56 | 1.22 | 0.86 |
| A plain futex: no polling, pinning or policy | 195 | 218 | 246 | 510 | 768 | 836 | 1.32 | 0.95 | 0.78 |

Polling for 100 or 300 µs without yielding gained nothing either.

**The real-time policy was a mistake.** The worker could preempt the runtime thread that held its goroutine's scan bit, and then spun for that
bit until the kernel throttled it. On one CPU, every process stalled for 950 ms six times a minute. Commit f07817f has that design.
Now the worker has nice -20, and the caller polls with `sched_yield` while CPUs are spare. In the same runs, a serial `stat` took 103 µs
against 97 with `SCHED_FIFO`; without the nice value it took 122 against 79.

The result, on a shared machine with 4 CPUs for the client and 2 for the server. Runs differ by up to 2 times. The
last column has 200 µs of delay and 6 CPUs for everything, and **shows no gain**.

| | `stat` | B | C | `open` + `close` | B | C | Build, import, render | With delay |
|---|--:|--:|--:|--:|--:|--:|---|---|
| c97a7fa | 150 | 303 | 609 | 326 | 869 | 1,980 | 1.55, 1.05, 1.02 | 2.35, 1.70, 1.12 |
| 9cdde1c without channels | 98 | 209 | 449 | 449 | 868 | 1,910 | 1.26, 1.04, 0.82 | 1.90, 1.72, 1.30 |
| 9cdde1c | 78 | 221 | 274 | 331 | 499 | 815 | 1.30, 0.84, 0.59 | 2.08, 1.94, 1.22 |

On the quiet machine with all 32 CPUs, **the jobs gain nothing from the channel**, presumably because each caller then has a
polling upcall worker on its own CPU. It stays for what it gains when CPUs are short.

| | 32 callers: `stat`/s | Opens/s | Build, import, render | With 200 µs of delay |
|---|--:|--:|---|---|
| c97a7fa | 36,100 | 18,200 | 1.50, 0.96, 0.91 | 2.52, 1.84, 1.49 |
| 9cdde1c without channels | 65,500 | 13,500 | 0.93, 0.63, 0.56 | 1.73, 1.35, 1.01 |
| 9cdde1c | 76,200 | 25,100 | 0.96, 0.64, 0.57 | 1.79, 1.42, 1.13 |

A file still costs LOOKUP, OPEN, READ and FLUSH. Among computing callers each wakes an idle CPU and may move the caller, after which
the worker must follow. A worker for each CPU, instead of each channel, would avoid that move, and was not built.

## Trust

Shared memory does not show who wrote it. A program that still has a privilege can always delegate it, so the case to prevent is a
program that drops one and is then subverted, or merely expects `EACCES`.

- **Credentials** are those of the opening upcall, for as long as the thread's [generation](upcall-checks.md) is unchanged.
- **Starting directories.** Tracking `chdir` and `dup2` fails, since other threads change both. Instead the library reads the
  directory's FUSE node ID with `name_to_handle_at` on each call, and shows the mount a descriptor once. An inode number would not
  do: a removed working directory can share it with a new one. The descriptor also gives the mount ID, so restrictions are checked
  for that one mount, in any namespace.
- **Children.** The memory has `MADV_DONTFORK`. A child of `vfork` shares thread-local storage, and in a new PID namespace can even have
  its parent's thread ID. But it has no robust futex list, so that address identifies a thread.
- A request changes no file, so a dead or stopped mount needs only a timeout, and an upgrade just closes the channels.

## Split opens

| Option | |
|---|---|
| The library keeps directory descriptors | The program sees them, and each compiler starts without any |
| A helper process for each uid, and `/proc/PID/fd/N/NAME` | One more upcall; unreachable from a container; shared by all groups of a uid |
| **The mount lends a descriptor through a socketpair** | A second request and a dozen system calls, so it pays from three components on |

The mount cannot open a directory on the caller's mount, so the first caller does, from the same reply. Those descriptors keep that mount
busy. They close with their last user, which a pidfd reports; closing them by age alone made `nelfs run JOB; umount` fail, by reasoning.

The pidfd wakes the mount and the parent at once, so `umount2` directly after `wait` still failed for up to 5 ms: in 28 of 100 runs
after `_exit`, 16 after `execl` and 14 after SIGKILL. Now `_exit`, `execve`, `execv` and `execvp` close the channels, as `exit` did.
Nothing runs at a kill, and `umount2` makes no upcall. But umount(8) calls `statfs` first, so each STATFS closes all these descriptors.
Then none of 100 failed after `_exit`, or with umount(8) after SIGKILL. A bare `umount2` still failed in 22 after `execl` and 38 after SIGKILL.
Keeping none would need `open_by_handle_at`, which the mount turns off, since a node ID does not outlast its inode.

Mutations are not split. Their directories are predicted, and lending an unverified one would bypass a revocation, while verifying
it costs the round trip that prediction saves. They make 3 to 4 lookups each in the git, copy and extract jobs.

## Fewer calls in the C library

`opendir` and stdio call `fstat` only to size a buffer. The library gives a stream its buffer, and runs `fdopendir` while the descriptor
number refers to a local directory: one round trip less for each. A program's own `fstat` goes through the channel if the kernel's cached
size and ctime equal the reply's. Otherwise the kernel must learn them, and makes the call.

## What the tests and the review found

- Below an overlay of a volume, the released library answered from the lower layer with the mounter's credentials, since overlayfs passes
  `getxattr` down. A request now names its device.
- The history checker, at its first run under the library, found `ESTALE` from a create: a wrong prediction had taken the kernel's one retry.
- Linux 6.1 has no pidfd for a secondary thread. The process's pidfd then reached another descriptor table, and an unrelated socket
  received the directory. The request now has the socket's cookie.
- The destructor's `futex` killed a program that had installed a seccomp filter.

## Removed

The channel and split opens were removed in c274d93. Once [an upcall ran on its caller's CPU](cpu-workers.md), it cost no more than a request in shared memory, and the kernel attests it. So each request is one upcall again,
and 1,200 lines went, with the descriptors that kept mounts busy, the hooks on `exit` and `execve`, and [outages-7](bugs/outages-7.md).

- A successful open makes *n* + 2 upcalls again, instead of 2. An open of a single name makes no request.
- Containers keep the library. The mount reads the ID maps and watches the mount table of a thread in other namespaces, for as long as its credential generation lasts.
- An upcall cannot show its mount. So a restriction on any mount of the volume that the caller sees counts for all of them.
- A path is limited to the 255 bytes of an attribute's name.
