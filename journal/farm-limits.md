# What gives first with 4,000 mounts

## The questions for a cluster

One machine holds neither 4,000 mounts nor links that can fill, so these need the 125 workstations and 13 servers of [farm.md](farm.md#the-final-comparison).

1. Where does a workstation's CPU time go at the peak, now that it decides the last worker?
2. What gives first when all workers share one log, one lock and one directory, and when 10% of their operations change the hot files?
3. Does a cache that is killed, paused or cut off at the peak fail a call, or add more than 100 ms to one?
4. Does every result stay right through the brief's three failures: a 10 s pause of the hot server, its restart with 8 million open files, and a revocation?
5. What gives with 60 volumes on each mount, and with 24 caches instead of 12?

That cluster left four questions, for one with 1,024 mounts on 32 workstations, and seven servers:

6. Do more concurrent reassertions and paced refreshes shorten the slow period after a restart?
7. Do hedges after an overdue heartbeat shorten the calls that a paused or cut-off cache has?
8. What do 60 volumes cost a mount, while the servers have descriptors enough?
9. What gives with a working set of ten times the servers' memory?

## Method

**One run of each case**, of 74bacf54. A row that says "later" has 6744ca28 with this entry's three changes. The [stress phases](../docs/reference/benchmarks.md#nelfs-bench-farm) are closed loops of 10 s with one call in flight on each mount, under `nelfs run`.
The network is a user-space tunnel with one thread on each machine: a bare round trip took 1.2 to 1.5 ms, and one server answered 31,000 to 57,000 bare requests a second. A flush took 0.2 to 0.4 ms.
Processors differ by up to a factor of 2, and at any time about five workstations had lost 50 to 70% of their CPU time to their hypervisors. **No call failed or gave a wrong result**, except where a row says so.

## What gave

The baseline is `browse`: 238,000 calls/s through 12 caches, at 15 ms for a typical call and 40 to 45 ms for the slowest 1%.

| Direction | Result | What gave first, and the measurement |
|---|---|---|
| 24 caches instead of 12 | 315,000 calls/s, 1.3 times as many. Launch 14.4; 19.6; 31.0 s, from 18.0; 19.9; 30.8 | **The workstations.** Bare TLS gained 1.3 times too, and the last worker nothing. The primary was 36 to 55% idle |
| 10% appends on the 255 hot files | **13,000 calls/s**, of which 1,100 are appends; p50 233 ms, p99 1.8 s | **The primary's link**, at 27,000 requests/s beside the validations, of 31,000 bare. Every hot file changes, so caches answered only 56,000 of 152,000 calls. Each append also took 11 acknowledgements from mounts that had the file open |
| One log, mirrored | 12,000 appends/s; p50 323 ms, p99 436 ms | **The file's lock.** 510 of the 512 admitted mutations waited for it, so each held it for 83 µs. The primary was 38% idle |
| One directory, mirrored | 5,900 creates and renames/s, by the 3,306 workers that the next row left; p50 449 and 587 ms | **The mutex of the directory's stamps**, with 1,237 and more waiters, which is held across system calls. 2,433 forwarded lookups waited behind those for read tokens. The primary was 29% idle |
| One `flock`, mirrored | **22 holders a second.** 694 workers had not had it after the timeout of 150 s, and were killed | **Serial round trips.** A holder's `lseek`, write and unlock took 2.7, 13.5 and 8.7 ms at the median, and a whole turn 45 ms. The primary was 64% idle. It did spend 2.4 ms on each write, to list 4,000 writers that it then does not refresh |
| 60 volumes on 25 servers | **The mounts did not all start**, and one's call timed out | **The servers' descriptors.** A mount has a connection for each volume. The servers with three volumes stopped accepting at 11,808, since the machines allow 20,000 descriptors, and their logs said so. The packaged unit has 524,288 |
| 60 volumes, 1,024 mounts, 7 servers (later) | Launch 10.0; 14.9; 21.1 s, against 10.0; 12.9; 22.0 with four volumes. Publish 1.8; 1.9; 2.4 against 1.3; 1.4; 1.5 | Nothing. A mount had 149 threads, 545 descriptors and 74 MiB, against 20, 97 and 48. A server had about 80 KiB more for each connection |
| A working set of 7.5 times the memory (later) | 980 MiB/s, against 2,353 for one that fits | **The primary's disk or link**: it read 280 MiB/s and sent 308, where it had sent 600 in the next row. The caches answered the other 69% of the bytes |
| Caches without memory (later) | **241 MiB/s, while the primary sent 600** | A cache whose machine has under an eighth of its memory available keeps 4 MB. It evicts a block before that block's read completes, fills it again, and forwards the read in the end. `stat` kept 137,000 calls/s. [caches-7](bugs/caches-7.md) has the fix, after which this was not repeated |

The last two rows have 992 sessions that read Zipf-chosen files of 1 MiB (`--capacity 4 --working-set-mib 20000`). Another process took the machines' memory, so that each of four caches kept 0.45 GiB, and the primary's kernel 0.8.
The aim was ten times. The last row was the first attempt, which left too little. The caches were still growing during half of the measurement.

## Faults at the peak

4,000 mounts in `browse`. In the seconds without a fault, the p99 was 34 to 184 ms, and the slowest call 116 to 671 ms.

| Fault | p99 in that second | Slowest call | Afterwards |
|---|--:|--:|---|
| A cache is killed | 213 ms | 444 ms | 60 to 80% of the rate for 2 s |
| A cache is paused for 5 s | 68 ms | 746 ms | No visible loss of rate |
| A cache is cut off for 7 s | 55 ms | 855 ms | The same |
| The hot primary is paused for 10 s | 10.3 s | 10.3 s | The full rate 2 s after it resumed |
| It is killed and restarted, with 8,000,000 open files and 4,000 unlinked ones | 4.4 s | 4.6 s | Every file read correctly. **A seventh of the rate for 18 s and more**; see below |
| Half of the users lose a group | 76 ms over the phase | 394 ms | Every call of theirs that began after the notice was denied, on open descriptors too, and no other. Caches forward denials, so the primary answered those: 33,000 a second |

**"A failed cache adds at most 100 ms" was therefore missed under this load.** The timeout for silence grows with the round trips. 2168cf3c then hedged the calls of a cache whose heartbeat is overdue.
With 1,024 mounts and four caches, the slowest call of a pause fell from 440 and 264 ms to 180 and 171, and that of a cut-off from 272 to 199. The typical second without a fault had 95 ms. That was not repeated with 4,000.

### After a restart

Two things were slow, and neither shows without real mounts and caches.

1. **A mount uses no cache until it has reasserted its holds.** The server executed two batches at a time, in the order of their arrival, so all 4,000 mounts needed over 20 s for the 16 million holds. 3,919 goroutines waited for those two tokens, while the server was 25% idle.
   It now uses half of its CPUs. Serving the connections in order would let the first ones finish early, but a late one's call would then wait for the whole time, which is close to its timeout; that was not built.
2. **Each mount then looked up all its open files at once** ([farm-1](bugs/farm-1.md)).

| 1,024 mounts, 2 million open files | Slowest call | Rate in the next 20 s, of that before the kill |
|---|--:|--:|
| 74bacf54 | 2.6 s | 57% |
| With both changes | 2.0 s | 87% |

At that size the reassertion ended within about 2 s in both runs, so the last column is the second change's. **The first one's gain was not measured.**

## A workstation's CPU time

System-wide profiles of two workstations in the launch and the compile, without idle time:

| The mounts | The tunnel | Python and the compiler | The mounts' watchdogs | Kernel threads |
|--:|--:|--:|--:|--:|
| 56% | 15% | 16% | **6%** | 7% |

Each watchdog kept the 50 ms timer of [stop-the-world-race.md](stop-the-world-race.md), which the mount itself had given up ([idle-cost.md](idle-cost.md#one-wake-up-a-second)). That was missed since only the mount's own process was ever measured.
On one machine an idle watchdog took 0.25% of a CPU and 102 switches a second, beside the mount's 0.04% and 7. It now takes 0.014%, and had 0.2% of a workstation's busy time in a later launch.

| Share of the mounts' time | |
|---|--:|
| System calls: send 6%, the FUSE reply 6%, the two sleeps 9%, receiving 3%, futexes 3%, BPF maps 2% | 37% |
| First use of heap pages, which on these virtual machines also faults in the hypervisor | 12% |
| User space, in which no function has over 1.4% | 51% |

A call allocates about 7 KB, a quarter of it in go-fuse. The first guess was 25 KB, from a mount that was being traced. The mounts of the benchmark are new, so they have not collected garbage yet, and the 12% are a cost of their first several thousand calls.
A smaller `heapBallast` would not reach it: 17 MB of pooled buffers count as live, so the first collection would still follow a whole launch. It was not changed.

**What stands in the way.** A launch takes 26 to 29 s of CPU time on a workstation, for its 32 workers. One that has lost 60% of its four CPUs, and is 12% idle while they wake each other, needs 30 s for that, with any number of caches.
Five times the speed of 06d6d31 would be 22 s, which needs half of the mounts' time removed. No single part is that large.
