# Jobs against the speed targets

The path-call prototypes reached 42 µs for a depth-8 stat, but nothing had timed the product on real jobs, or under
`nelfs run` beside the peers. docs/job-benchmarks.md has the method and the hardware. These are all the runs.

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
