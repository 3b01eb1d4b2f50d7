# The CPU time of a mount that does little

With 32 mounts on two CPUs, mounts took a quarter of the CPUs even with 11 calls in 14 s ([farm.md](farm.md#a-mounts-memory-and-cpu-time)).
Most of that time is wake-ups, which CPU profiles omit. The figures are sums over `/proc/PID/task/*/schedstat` of a mount with five volumes: idle for 10 s,
and then with one `stat` every 90 ms, which includes the idle cost. They are single runs on a busy machine, so the switches are more exact than the times.

| Build | Idle: share of a CPU | Switches/s | Sparse call: CPU time | Switches |
|---|--:|--:|--:|--:|
| Before | 0.63% | 227 | 2.7 ms | 110 |
| The 40 periodic tasks share one tick | 0.48% | 175 | 2.7 ms | 107 |
| And infrequent sleepers give up their P | 0.51% | 189 | 1.9 ms | 62 |

- **One tick.** Each volume has seven tasks and a connection monitor that run once a second, at phases of their own. They now wait for the same instant. Its phase is the process's start, since with the wall clock's all workstations would ping together.
- **Sleepers.** While a thread sleeps in a system call with its P, Go's monitor thread polls for 10 ms, at first every 20 µs. That was 70% of a sparse call's CPU time. Below 1,000 sleeps a second, package `blocking` now releases the P first.

On an otherwise idle machine with 32 CPUs, in three alternating runs with both changes, the read window and batched releases, a sparse call fell from 2.98 ms (2.71 to 3.06) to 1.83 ms (1.76 to 1.94).
**The idle share did not fall there:** 0.71% (0.65 to 0.76) before, and 0.86% (0.65 to 0.86) after, over 4 s. So the shared tick has no confirmed gain.

What remains:

- The 50 ms timer of [stop-the-world-race.md](stop-the-world-race.md) causes half of the idle switches: with 5 s they were 102 a second, and 0.37% of a CPU. It stays, since it bounds a stall.
- The revocation list is read four times a second. The rescuer in `spin` wakes 20 times after each poll.
- Pings were not changed. An idle volume sends six in a lease, and one with pages needs one a second.

A wrong turn: `cluster up --delay 90ms` showed no gain. Its simulated network sleeps in `nanosleep` with a P, which causes the same polling.

## One wake-up a second

The same method, with a `stat` of three components, on the busy machine.

| Build | Idle: share of a CPU | Switches/s | Sparse call: CPU time | Switches |
|---|--:|--:|--:|--:|
| 06d6d31 | 0.60% | 225 | 2.7 ms | 114 |
| [CPU workers](cpu-workers.md), and a timer slack of 2 ms for Go's monitor | 0.49% | 171 | 1.4 ms | 36 |
| And the changes below | 0.10% | 16 | 0.9 ms | 13 |

- **The 50 ms timer runs only while sleeps are frequent.** The race needs a thread that enters a system call with its P, and infrequent sleepers give theirs up first. Otherwise a mount's tick bounds a stop at 1 s. Servers keep the timer.
- A workstation reads the revocation list once a second. That, the map file and the check of dials use the shared tick.
- Readers no longer poll within a walk, nor set the timer that bounded it.

Each expiry of a Go timer costs about seven switches: the poller wakes early by its rounding to milliseconds, and then wakes a second thread and the monitor.
