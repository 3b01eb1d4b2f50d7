# Jobs against the speed targets

The path-call prototypes reached 42 µs for a depth-8 stat, but nothing had timed the product on real jobs, or under
`nelfs run` beside the peers. docs/reference/benchmarks.md has the hardware. These are all the runs.

## Commit c852da3, /dev/fuse, no delay

Three rounds, each with newly started servers. µs per operation; `stat-parallel` is wall time ÷ calls of 32 threads.

| Case | Local | Mount | `nelfs run` | MooseFS strict |
|---|---|---|---|---|
| tcp | 106, 91, 110 | | | |
| stat | 2.19, 1.96, 2.62 | 879, 724, 772 | 304, 206, 225 | 1714, 1498, 1718 |
| stat-missing | 1.70, 1.56, 1.99 | 847, 768, 702 | 220, 208, 230 | 1661, 1418, 1738 |
| open-missing | 2.41, 2.17, 2.83 | 1067, 742, 684 | 269, 176, 216 | |
| access | 2.63, 1.68, 2.23 | 884, 653, 732 | 298, 173, 197 | |
| open | 4.66, 3.42, 4.43 | 874, 859, 882 | 1067, 917, 1083 | 1978, 1596, 1992 |
| render | 23, 15, 21 | 4831, 3817, 4513 | 2758, 1888, 2644 | 11912, 8072, 10857 |
| stat-parallel | 0.09, 0.08, 0.10 | 98, 59, 85 | 50, 26, 59 | 730, 610, 710 |
| create | 14, 18, 21 | 2125, 1984, 2109 | 1619, 1208, 1537 | |
| rename | 13, 16, 15 | 2597, 2227, 2396 | 1968, 1673, 2070 | |
| unlink | 8.61, 12, 14 | 2074, 1568, 1821 | 1739, 1321, 1565 | |
| mkdir | 23, 31, 33 | 2474, 1781, 2104 | 2217, 1552, 1840 | |

| Seconds | Generated build | Its no-op make | Redis |
|---|---|---|---|
| Local | 0.476, 0.366, 0.499 | 0.040, 0.031, 0.040 | 8.26, 7.14, 9.68 |
| Mount | 4.58, 4.03, 5.66 | 0.442, 0.318, 0.471 | 40.3, 30.1, 41.7 |
| `nelfs run` | 3.43, 2.82, 3.80 | 0.324, 0.270, 0.338 | 27.6, 23.4, 31.6 |
| MooseFS strict | 12.3, 11.5, 12.3 | 0.508, 0.470, 0.581 | |
| MooseFS default | 2.38, 2.02, 2.43 | 0.197, 0.188, 0.214 | |
| sshfs default | 2.05, 1.85, 2.23 | 0.116, 0.100, 0.123 | |

The second round is the fastest everywhere: its virtual CPUs waited 0.2 s for the host's, against 6 and 20 s. In the
Redis rounds they waited 61, 30 and 88 s. In that quiet round, 32 threads under `nelfs run` reached 23× MooseFS
strict, above the target; in the others, 15× and 12×.

Against journal/baseline.md, which is another run on the same kind of machine, the depth-8 stat fell from 3,120 µs to
772 and 225, and the generated build from 13 s to 4.58 and 3.43. MooseFS strict took the same time in both runs.

## Round trips, commit af3c736

One run with `--delay 30ms` on a loaded machine, in ms per operation.

| | stat | stat-missing | open-missing | access | open | render | create | rename | unlink | mkdir |
|---|---|---|---|---|---|---|---|---|---|---|
| Mount | 32.2 | 32.5 | 32.3 | 32.0 | 32.8 | 225 | 64.6 | 64.9 | 64.3 | 64.7 |
| `nelfs run` | 31.5 | 31.3 | 31.3 | 31.4 | 32.4 | 252 | 34.4 | 34.7 | 34.0 | 33.8 |

The render figures average only two random assets each.

## Calls on the volume

From `strace -f`. Redis, traced on a local disk at `-O0`, makes 130,000 calls in its tree. Before any compilation, one
`cc -MM` over all sources makes 44,208 failed opens, 2,289 successful ones, 2,382 `fstat`s and 2,289 reads, in series.
`ld` adds 11,000. At 106 µs those take 6.6 s, so no uncached design reaches 1.5× the local 8.3 s here. At the measured
latencies, `cc -MM` alone explains about 13 s of the 19 s that `nelfs run` adds.

`git status` under `nelfs run` makes 25,272 library upcalls, 2,279 `fstat`s and 4,473 `getdents`. Each of about 2,200
directories costs five serial round trips: `open`, `fstat`, two `getdents`, and the open of `.gitignore`.

The Python import makes 3,606 library upcalls. Each module costs an `open`, two `fstat`s, two reads, and a `TCGETS`
ioctl that is an upcall without a round trip.

## Wrong guesses

- We expected Redis to be compile-bound and to take 15 s. The 100 s timeout ended all three rounds before the other jobs.
- Redis's second `make` is not a no-op. It took 2.64, 2.28 and 3.24 s locally, and 18.7 s once through the mount. A third
  took 0.654 s under `nelfs run`. That also gave the second target in turn a different job from the third.
- We expected the library to help every call. A successful `open` is about 20% slower with it than without.

## Commit 45ea612

After the second round of journal/upcall-transport.md. Three rounds on the same servers; µs.

| Case | Local | Mount | `nelfs run` | MooseFS strict | MooseFS default | sshfs default |
|---|---|---|---|---|---|---|
| tcp | 97, 89, 97 | 101, 88, 92 | 99, 91, 94 | 106, 90, 103 | 110, 88, 96 | 103, 85, 90 |
| stat | 2.08, 1.79, 1.79 | 536, 405, 460 | 146, 131, 137 | 1630, 1433, 1594 | 223, 176, 203 | 3.01, 2.94, 2.54 |
| stat-missing | 1.35, 1.34, 1.33 | 481, 394, 428 | 166, 126, 148 | 1614, 1305, 1543 | 216, 178, 206 | 172, 153, 154 |
| open-missing | 1.96, 1.95, 2.07 | 494, 340, 455 | 153, 127, 133 | 1611, 1310, 1575 | 224, 181, 203 | 176, 152, 170 |
| access | 1.57, 1.54, 1.58 | 568, 469, 459 | 145, 139, 137 | 1675, 1418, 1654 | 261, 205, 235 | 2.41, 2.41, 2.74 |
| open | 4.03, 3.19, 3.13 | 606, 511, 579 | 550, 556, 599 | 1912, 1561, 1776 | 403, 321, 357 | 331, 274, 313 |
| render | 18, 15, 16 | 3152, 2616, 3057 | 1966, 1370, 1654 | 10452, 8470, 8837 | 1524, 1256, 1410 | 1421, 1158, 1325 |
| stat-parallel | 0.08, 0.07, 0.08 | 55, 48, 49 | 28, 23, 26 | 698, 615, 645 | 94, 77, 83 | 0.11, 0.10, 0.11 |
| create | 22, 16, 16 | 1700, 1404, 1956 | 1796, 1550, 1652 | 2907, 2149, 2784 | 610, 427, 489 | 848, 776, 780 |
| rename | 16, 13, 11 | 2330, 1766, 2362 | 2346, 1791, 1900 | 3965, 3096, 3598 | 752, 545, 689 | 754, 637, 655 |
| unlink | 8.53, 9.38, 7.82 | 1706, 1508, 1510 | 1750, 1228, 1469 | 2165, 1762, 2096 | 469, 385, 430 | 403, 306, 381 |
| mkdir | 55, 23, 28 | 2135, 1558, 1607 | 1819, 1606, 1651 | 2206, 1817, 2080 | 473, 369, 389 | 715, 579, 673 |
| Generated build, s | 0.404, 0.352, 0.384 | 3.40, 2.94, 3.09 | 2.39, 2.22, 2.26 | 11.7, 11.2, 11.1 | 2.16, 2.26, 2.10 | 1.89, 1.90, 1.82 |
| Its no-op, s | 0.045, 0.042, 0.028 | 0.266, 0.286, 0.267 | 0.195, 0.235, 0.205 | 0.528, 0.571, 0.476 | 0.222, 0.224, 0.223 | 0.120, 0.142, 0.125 |
| LevelDB, s | 3.02, 2.54, 2.69 | 4.73, 4.39, 6.40 | 3.87, 3.69, 4.76 | | 6.22, 5.80, 6.30 | 6.11, 5.17, 5.78 |
| Its no-op, s | 0.006, 0.008, 0.006 | 0.065, 0.052, 0.077 | 0.052, 0.047, 0.052 | | 0.043, 0.034, 0.037 | 0.014, 0.012, 0.012 |
| Redis, s | 7.64, 6.73, 7.50 | 30.4, 24.2, 26.2 | 21.7, 22.5, 21.6 | | 25.9 | 26.3 |
| Python, s | 0.315, 0.308, 0.457 | 1.62, 1.54, 1.89 | 1.42, 1.28, 1.63 | | 1.23, 0.917, 1.13 | 0.970, 0.862, 1.04 |
| `git status`, s | 0.053, 0.049, 0.056 | 3.62, 3.17, 3.70 | 2.76, 2.44, 2.65 | | | |

The single runs with delay, in the order of the first twelve rows:

| | |
|---|---|
| Mount, 200 µs | 106, 735, 625, 682, 709, 785, 4732, 98, 2639, 2882, 2130, 2303 |
| `nelfs run`, 200 µs | 124, 379, 430, 656, 370, 682, 3115, 32, 2760, 3177, 1918, 2179 |
| Mount, 2 ms | 112, 3285, 3179, 3165, 3357, 3317, 19919, 108, 6741, 7738, 7319, 6781 |
| `nelfs run`, 2 ms | 107, 2555, 2545, 2606, 2557, 3479, 19502, 80, 4725, 4777, 4155, 4891 |

- The last `getdents` of a directory is now answered by the mount, since its offset is the end marker. That took
  `git status` from 4,700 to 2,350 of those round trips.
- `as` writes an object file in 8 pieces, mostly overwrites, and stdio reads the block back before each. A read flushes
  the reader's own deferred writes too, and the writes took a median of 500 µs, as a flush does. A build makes 1,150 such
  writes, 240 of them in the serial `ld`. Deferring overwrites would change recovery, and was not attempted.

## The manual's figures for 45ea612

Client and server shared 32 CPUs. Commit 1c02a8f has the two programs in `bench/`, which `nelfs bench` has replaced.

### Targets

Rows that name no interface are under `nelfs run`. The rooflines are derived [below](#rooflines-and-causes).

| Measure | Target | Measured | Roofline | Met |
|---|---|---|---|---|
| Round trips: `stat`, failed `open`, `access`, `open` + `close`; both interfaces | 1 | 1 | 1 | yes |
| Round trips: create, `mkdir`, `unlink`, `rename`; mount and `nelfs run` | 2 and 1 | 2 and 1 | | yes |
| Depth-8 `stat`, hit and `ENOENT`; mount; speed ÷ MooseFS strict | 10× | 3.5×, 3.6× | 9× | no |
| The same under `nelfs run` | 25× | 12×, 10× | 25× | no |
| `stat` from 32 threads; mount; speed ÷ MooseFS strict | 20× | 13× | 120× | no |
| The same under `nelfs run` | 20× | 25× | 330× | yes |
| Generated build; mount; speed ÷ MooseFS strict | 5× | 3.6× | 9× | no |
| Generated build; speed ÷ sshfs default | 2× | 0.8× | 2.6× | no |
| `stat` and failed `open`, above the TCP round trip | 60 µs | 40 µs, 36 µs | | yes |
| `open` + `close`, above the TCP round trip | 60 µs | 460 µs | 106 µs | no |
| LevelDB, time ÷ local | 1.5× | 1.4× (rounds: 1.3, 1.5, 1.8) | 1.1× | barely |
| Redis, time ÷ local | 1.5× | 2.9× | 1.5× | no |
| Generated build (tiny files), time ÷ local | 3× | 5.9× | 1.9× | no |
| Python import, time ÷ local | 5× | 4.5× | 1.8× | yes |
| No-op build, generated and LevelDB, time ÷ local | 10× | 4.9×, 8.7× | 2.4×, 2.7× | yes |
| `git status`, time ÷ local | 10× | 50× | 12× | no |
| Render loop, time ÷ local | 10× | 103× | 40× | no |

### With network delay

Single runs with `nelfs cluster up --delay`. The 2 ms runs used four clusters at once, on which the delay added 2.4 ms
to a round trip. The last column is the time that it added under `nelfs run`, divided by that.

| | Mount, 200 µs | `nelfs run`, 200 µs | Mount, 2 ms | `nelfs run`, 2 ms | Serial round trips |
|---|--:|--:|--:|--:|--:|
| `stat`, µs | 735 | 379 | 3,285 | 2,555 | 1 |
| `open` + `close`, µs | 785 | 682 | 3,317 | 3,479 | 1 |
| Create + `close`, µs | 2,639 | 2,760 | 6,741 | 4,725 | 1 |
| Render loop, µs | 4,732 | 3,115 | 19,900 | 19,500 | 7 |
| Generated build, s | 4.57 | 3.75 | 16.7 | 15.2 | 5,300 |
| Generated build, no-op, s | 0.488 | 0.442 | 2.65 | 2.47 | 940 |
| LevelDB, s | 7.70 | 6.40 | 14.8 | 14.8 | 4,500 |
| LevelDB, no-op, s | 0.115 | 0.086 | 0.524 | 0.451 | 165 |
| Redis, s | 46.0 | 38.9 | 189 | 179 | 65,000 |
| Python import, s | 2.74 | 2.28 | 11.8 | 11.2 | 4,100 |
| `git status`, s | 6.87 | 5.08 | 29.7 | 24.7 | 9,100 |

Without a cache, each serial call waits for the network, so nelfs needs a low-latency one.

### Rooflines and causes

The rooflines add three measured costs: 14 µs for an upcall to a C handler that does nothing, on the caller's CPU; 14 µs
to read the caller's groups; and 35 µs for the fastest TLS exchanges with the server. A `stat` then takes **63 µs** with one
upcall and **175 µs** with the mount's nine. A job takes its local time and one such call for each serial round trip,
with no allowance for flushes. The 32 threads each have a CPU.

| Miss | Cause |
|---|---|
| `stat` | An upcall takes about 30 µs, of which 7 are reading the caller's registers and path, as [forwarding](../docs/design/mount.md#whole-path-forwarding) requires. A round trip averages 50 to 90 µs, and the library's namespace check 9. |
| 32 threads | Each upcall wakes its caller on another CPU. The server executes one connection's small reads on about one core, which limits `nelfs run` to about 40,000 calls/s. |
| `open` + `close` | Only the kernel makes descriptors: 11 upcalls, also under `nelfs run`. |
| Generated build | With 8 jobs a round trip takes 140 µs. The assembler alternates reads and overwrites on its output: such a read flushes the log, and a write takes 500 µs. Linking is serial, and takes 0.7 s. |
| Redis | Its `cc -MM` makes 51,000 calls in series, mostly failed opens, and `ld` 11,000. A tenth of all opens take over 900 µs, presumably while the compilers occupy every CPU. |
| `git status` | Each of 2,350 directories costs four serial round trips: `open`, `fstat`, `getdents` and the open of `.gitignore`. |
| Render loop | It does no rendering, so it is all latency. |

### Method

The machine and the peers are those of [benchmarks.md](../docs/reference/benchmarks.md). nelfs is `nelfs cluster up --servers 1 --clients 1`,
with TLS, a journaled image and `/dev/fuse`; [transport.md](../docs/design/transport.md) compares io_uring. Figures are medians of three
alternating runs unless marked, and runs differ by up to 50%. [journal/jobs.md](../journal/jobs.md) has every run.
`TestCallCounts` and `TestRoundTripCounts` assert the round trips. The mutations act on names that the mount has just
seen, which is the library's one-round-trip case.

```sh
cc -O2 -o bin/path-calls bench/path-calls.c -lm
nelfs run -- bin/path-calls DIR tcp stat stat-missing open-missing access open render stat-parallel create rename unlink mkdir
bench/time-jobs local:LOCAL mount:DIR "run:DIR:nelfs run --" <JOBS
```

The projects are Debian 12's versions. A job's time includes the start of `nelfs run`, 10 ms.

| Job | Command | Check |
|---|---|---|
| Generated: the `build` case of `nelfs bench` | `make -j8` | the program prints a checksum of all sources |
| LevelDB 1.23, Release, without tests | `ninja -j32` | `leveldbutil` runs |
| No-op builds | the same commands again | they report no work |
| Redis 7.0.15 | `make -j32 MALLOC=libc` | the server prints its version |
| SymPy 1.11.1 and mpmath, with bytecode | `python3 -c 'import sympy; ...'` | it factors a number, and prints its own path |
| 20,000 files from `/usr`, mostly Go's source | `git status --porcelain` | it lists the one untracked file |

### `nelfs bench`

Medians of three runs with `--duration 300ms --sequential-mib 128`. In `TestMutationRate`, a mutation took 310 µs of the server's CPU time.

| Case | Mount (range) | Local disk | MooseFS strict | MooseFS default | sshfs default | Mount's speed ÷ MooseFS strict |
|---|--:|--:|--:|--:|--:|--:|
| stat-depth-1, µs | 180 (173–201) | 1.77 | 220 | 202 | 2.1 | 1.2 |
| stat-depth-8, µs | 566 (461–607) | 2.42 | 1,600 | 212 | 4.1 | 2.8 |
| failed-open, µs | 497 (488–546) | 2.86 | 1,600 | 222 | 185 | 3.2 |
| open-read-close, µs | 810 (700–921) | 5.9 | 2,140 | 456 | 541 | 2.6 |
| create-rename, µs | 3,010 (3,000–3,180) | 36 | 3,400 | 2,200 | 1,630 | 1.1 |
| append, µs | 153 (148–166) | 1.57 | 156 | 155 | 83.9 | 1.0 |
| unlink, µs | 952 (903–1,030) | 14.8 | 689 | 452 | 405 | 0.7 |
| readdir, µs | 621 (606–658) | 119 | 653 | 664 | 293 | 1.1 |
| stat-parallel, calls/s | 19,500 (19,100–20,800) | 2,910,000 | 1,610 | 13,000 | 2,860,000 | 12 |
| sequential-write, MiB/s | 338 (108–340) | 1,500 | 590 | 311 | 382 | 0.6 |
| sequential-read, MiB/s | 686 (619–768) | 9,160 | 367 | 281 | 442 | 1.9 |

## The new call path: 86a8fb0 against 1c02a8f

docs/reference/benchmarks.md has the method. The newer `nelfs bench` drove both commits. Each cell lists three alternating runs as
old → new. The virtual CPUs waited 1.4, 0.7 and 0.4 s for the host's in the old runs, and 7.3, 0.5 and 0.9 s in the new.

| µs | `stat` | Failed `open` | `open` + `close` | With a read |
|---|---|---|---|---|
| Mount, alone | 576, 469, 528 → 391, 438, 379 | 411, 449, 401 → 302, 340, 313 | 496, 490, 439 → 443, 494, 413 | 584, 650, 564 → 500, 557, 489 |
| Computing | 802, 830, 862 → 716, 761, 787 | 806, 798, 835 → 740, 759, 728 | 976, 921, 894 → 799, 1032, 938 | 1082, 1152, 1077 → 1145, 1374, 1219 |
| Busy | 1711, 1882, 1690 → 1424, 1733, 1319 | 1799, 1815, 1454 → 1283, 1490, 1365 | 1953, 1846, 1563 → 1602, 1907, 1660 | 2545, 2256, 2030 → 1983, 2378, 2071 |
| Overloaded, p50 | 770, 672, 479 → 762, 901, 606 | 614, 745, 606 → 614, 705, 737 | 901, 713, 549 → 696, 1147, 803 | 1343, 803, 885 → 1081, 1081, 975 |
| p99, ms | 35, 16, 12 → 13, 12, 16 | 10, 22, 31 → 18, 16, 16 | 40, 11, 28 → 19, 13, 13 | 14, 11, 36 → 24, 20, 17 |
| 32 callers, 1,000/s | 22.2, 21.7, 23.6 → 20.4, 23.4, 23.0 | 23.4, 25.7, 25.8 → 20.9, 24.2, 24.7 | 19.2, 20.7, 22.2 → 18.4, 21.2, 20.6 | 14.3, 15.1, 16.0 → 10.2, 13.2, 12.8 |
| Their CPU time per call | 643, 620, 619 → 654, 610, 568 | | | |
| `nelfs run`, alone | 140, 145, 130 → 84, 94, 83 | 130, 126, 118 → 84, 100, 85 | 437, 426, 438 → 299, 316, 288 | 531, 551, 578 → 377, 467, 369 |
| Computing | 281, 279, 290 → 214, 245, 190 | 272, 259, 277 → 194, 282, 208 | 876, 918, 961 → 689, 773, 669 | 1115, 1181, 1091 → 880, 1028, 1004 |
| Busy | 633, 594, 584 → 321, 473, 314 | 607, 695, 549 → 308, 360, 301 | 1961, 1968, 1728 → 1164, 1297, 1164 | 2798, 2642, 2204 → 1667, 2348, 1705 |
| Overloaded, p50 | 240, 236, 207 → 154, 184, 156 | 233, 258, 207 → 143, 180, 145 | 1294, 672, 778 → 479, 496, 524 | 991, 893, 958 → 819, 631, 647 |
| p99, ms | 7.8, 8.7, 6.7 → 0.5, 8.8, 7.8 | 6.9, 8.1, 6.9 → 6.1, 7.1, 6.7 | 31, 18, 17 → 18, 11, 20 | 21, 44, 36 → 18, 48, 19 |
| 32 callers, 1,000/s | 48.4, 51.6, 51.3 → 77.1, 67.9, 59.9 | 52.9, 51.8, 52.4 → 75.3, 59.2, 59.1 | 18.8, 20.0, 20.5 → 20.5, 20.0, 21.0 | 15.5, 15.1, 15.6 → 13.7, 13.9, 15.5 |
| Their CPU time per call | 228, 227, 210 → 281, 220, 285 | | | |

CPU time is the busy time of the workstation's 20 CPUs in `/proc/stat`, during a separate second of calls on 32 files.

| Job, ms | Mount | Its local time | Its roofline | `nelfs run` | Its local time | Its roofline |
|---|---|---|---|---|---|---|
| Build | 2029, 1826, 1809 → 1679, 1629, 1479 | 226, 227, 182 | 337, 356, 297 | 1168, 1184, 1145 → 902, 865, 881 | 229, 224, 215 | 338, 327, 318 |
| Import | 1563, 1468, 1688 → 1425, 1283, 1228 | 110, 93, 92 | 235, 241, 213 | 830, 868, 908 → 854, 865, 809 | 102, 95, 74 | 221, 214, 193 |
| Render | 979, 996, 1171 → 958, 873, 836 | 29, 31, 20 | 120, 138, 111 | 712, 681, 647 → 730, 621, 656 | 39, 21, 36 | 130, 109, 111 |
| Git | 956, 1048, 971 → 874, 868, 863 | 25, 31, 24 | 160, 213, 169 | 878, 823, 939 → 806, 771, 714 | 27, 39, 22 | 174, 158, 141 |
| Copy | 815, 864, 827 → 573, 526, 613 | 10, 10, 10 | 111, 137, 112 | 758, 829, 809 → 531, 586, 552 | 10, 13, 13 | 115, 105, 106 |
| Extract | 536, 551, 565 → 386, 322, 380 | 11, 13, 16 | 76, 98, 85 | 493, 531, 540 → 358, 377, 387 | 14, 11, 14 | 85, 68, 74 |

| Mount | Runs | Roofline in the new runs |
|---|---|---|
| A flush in the server's image, µs | 241, 295, 271 → 241, 291, 251 | |
| `create-rename`, µs | 2900, 3560, 3227 → 3295, 3323, 3223 | |
| `append`, µs | 155, 184, 162 → 156, 200, 177 | |
| `unlink`, µs | 1042, 1064, 1000 → 876, 891, 823 | |
| `readdir`, µs | 675, 633, 654 → 585, 695, 725 | |
| Writes of 1 MiB, MiB/s | 135, 367, 427 → 565, 527, 468 | 1789, 2052, 1252 |
| Mirrored | 251, 252, 243 → 392, 423, 385 | 1630, 2063, 2009 |
| Writes of 16 MiB | 135, 267, 263 → 409, 460, 388 | 1758, 1972, 1977 |
| Reads of 64 KiB | 285, 266, 284 → 271, 302, 257 | 754, 763, 763 |
| Reads of 1 MiB | 675, 738, 764 → 911, 820, 722 | 911, 911, 860 |
| Mirrored | 655, 687, 708 → 779, 1030, 1055 | 610, 860, 885 |
| Reads of 16 MiB | 747, 768, 846 → 1696, 1826, 1688 | 885, 898, 885 |
| Mapping | 182, 330, 379 → 834, 1223, 1152 | 911, 898, 872 |

- Under `nelfs run`, import and render gained nothing on 5 + 3 CPUs, where run-to-completion.md measured 1.5 and 1.6 times
  on 32 shared CPUs. Polling and followers need idle CPUs, which is the suspected cause; it was not profiled.
- `open` + `read` + `close` from 32 callers through the mount is 15% slower, and its ranges do not overlap.

## Peers and delay: 0069faf

Three measurements ran at a time, on CPUs 0–7, 12–19 and 24–31 and one disk. MooseFS strict, MooseFS default and 1c02a8f's
delays alternated with nelfs and the local disk, sshfs, and the new delays. The peers' clients moved to the workstation's CPUs
after their start. The virtual CPUs waited at most 3.3 s in a run.

| | Local | Mount | `nelfs run` | MooseFS strict | MooseFS default | sshfs default |
|---|---|---|---|---|---|---|
| Build, ms | 251, 232, 292 | 1657, 1591, 1770 | 1156, 1021, 1240 | 9707, 10928, 11492 | 7856, 8841, 8501 | 833, 802, 976 |
| Import | 117, 93, 110 | 1347, 1515, 1285 | 905, 834, 1090 | 4683, 4316, 5339 | 364, 356, 422 | 249, 263, 310 |
| Render | 37, 42, 36 | 957, 964, 987 | 656, 611, 763 | 2636, 2250, 3098 | 549, 580, 711 | 545, 593, 775 |
| Git | 33, 27, 27 | 1018, 1069, 1032 | 882, 865, 940 | 1958, 2294, 2287 | 649, 677, 1014 | 516, 573, 573 |
| Copy | 12, 10, 10 | 752, 753, 754 | 689, 624, 680 | 1570, 1670, 1675 | 416, 495, 431 | 301, 322, 348 |
| Extract | 14, 15, 13 | 473, 462, 477 | 453, 388, 436 | 1147, 1261, 1274 | 391, 393, failed | 263, 335, 357 |
| `create-rename`, µs | 67, 41, 42 | 3508, 3381, 3262 |  | 4315, 4492, 4485 | 2343, 2693, 3664 | 1574, 1651, 1651 |
| `unlink` | 17, 16, 17 | 1071, 970, 967 |  | 856, 787, 895 | 443, 512, 534 | 369, 422, 378 |
| Write, MiB/s | 1861, 1665, 1780 | 441, 416, 366 |  | 582, 630, 559 | 218, 368, 295 | 652, 586, 561 |
| Read | 7435, 7328, 7046 | 666, 743, 621 |  | 960, 862, 845 | 333, 254, 544 | 427, 382, 570 |

In the failed run, `tar` reported "file changed as we read it". MooseFS default's build is unexplained: it took 2.2 s in the
earlier series, with more files and 32 CPUs.

| 1c02a8f → 0069faf, ms | Build | Import | Render |
|---|---|---|---|
| Mount, 100 µs | 2430, 2090, 2451 → 2018, 2010, 2134 | 1952, 1828, 1897 → 1756, 1982, 1944 | 1302, 1282, 1492 → 1398, 1443, 1373 |
| `nelfs run`, 100 µs | 1749, 1654, 1935 → 1598, 1492, 1597 | 1241, 1132, 1373 → 1382, 1453, 1431 | 1052, 1137, 1363 → 1227, 1071, 1144 |
| Mount, 200 µs | 2472, 2394, 2680 → 2412, 2394, 2551 | 2044, 2167, 2489 → 2096, 1913, 2104 | 1502, 1825, 1553 → 1598, 1444, 1382 |
| `nelfs run`, 200 µs | 1845, 1721, 2042 → 1529, 1638, 1919 | 1300, 1446, 1674 → 1306, 1466, 1640 | 1341, 1173, 1277 → 1243, 1194, 1096 |

With delay little of the gain remains, and the import under `nelfs run` at 100 µs is 15% slower. Both commits busy-wait for
the delay on the workstation's five CPUs, so a real network may differ.

Redis took 17.42, 17.28 and 15.31 s locally; 33.85, 31.56 and 32.13 under `nelfs run`; 34.71, 32.24 and 31.95 on sshfs; and
41.70, 39.07 and 39.06 on MooseFS default. The LevelDB job failed on all four, the local disk included; the cause was not examined.

Not measured: io_uring, CephFS, Redis on 1c02a8f, an assemble-and-link job, and the jobs at their full size.
