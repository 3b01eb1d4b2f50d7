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
