# What the fixes of lost data cost, and the figures before them

## Cost

Commit 924b5c3 against d873b26, through the mount, by the method of docs/reference/benchmarks.md: three alternating runs on an idle machine with Linux 6.18. The fixes were not measured one by one. Copy and extract pay for the flushes of [attribute changes](bugs/core-1.md).

| Case | Before | After |
|---|---|---|
| `create-rename`, µs | 3,680, 3,140, 2,850 | 3,440, 3,630, 3,690 |
| `unlink`, µs | 1,120, 824, 850 | 1,040, 1,030, 1,100 |
| `append`, µs | 234, 206, 180 | 204, 208, 214 |
| Writes of 1 MiB, MiB/s | 142, 504, 532 | 499, 479, 510 |
| Reads of 1 MiB, MiB/s | 684, 790, 855 | 700, 699, 728 |
| Build, ms | 1,600, 1,460, 1,660 | 1,740, 1,590, 1,720 |
| Import, ms | 1,860, 2,100, 2,010 | 2,050, 1,700, 2,120 |
| Render, ms | 874, 1,040, 893 | 1,050, 836, 949 |
| Git, ms | 1,090, 886, 842 | 1,140, 886, 898 |
| Copy, ms | 729, 616, 586 | 826, 712, 814 |
| Extract, ms | 470, 368, 357 | 621, 518, 532 |

Commit 4704c52 against be9e1db, likewise. By reading, mutations pay for the [commit record](bugs/journal-5.md), and reads of 16 MiB for being [atomic](bugs/realwork-13.md). An earlier set of these runs is left out: its host withheld the CPUs for 26 to 46 s in three of the six, and times varied threefold.

| Case | Before | After |
|---|---|---|
| `create-rename`, µs | 3,030, 3,460, 3,630 | 4,920, 4,300, 5,020 |
| `append`, µs | 175, 204, 203 | 230, 203, 206 |
| `unlink`, µs | 868, 1,080, 1,180 | 1,550, 1,520, 1,470 |
| Writes of 1 MiB, MiB/s | 218, 439, 483 | 470, 535, 501 |
| Reads of 1 MiB, MiB/s | 850, 692, 706 | 731, 701, 834 |
| Reads of 16 MiB, MiB/s | 1,424, 1,441, 1,521 | 975, 1,077, 1,078 |
| Build, ms | 1,740, 1,760, 1,530 | 1,840, 1,760, 1,710 |
| Import, ms | 2,000, 1,970, 1,770 | 1,850, 1,760, 1,770 |
| Render, ms | 983, 1,120, 1,010 | 1,070, 1,040, 987 |
| Git, ms | 954, 1,000, 926 | 1,110, 1,220, 1,070 |
| Copy, ms | 778, 743, 740 | 982, 1,080, 1,110 |
| Extract, ms | 561, 537, 533 | 803, 868, 829 |

The rest of this file was measured on the code of d873b26, with the peers and the speed targets.

![Times of a build, an import and a render job, on a local disk, nelfs and its peers](times.svg)

## Jobs

Milliseconds with `--job-size 30`, without added delay. The jobs compute little, so they show the file system's cost at its largest.

| Job | Local | Mount (range) | ÷ local | ÷ [roofline](../docs/reference/benchmarks.md#jobs) | `nelfs run` (range) | ÷ local | ÷ roofline |
|---|--:|--:|--:|--:|--:|--:|--:|
| Build | 224 | 1,629 (1,479–1,679) | 7.3 | 4.8 | 881 (865–902) | 3.9 | 2.7 |
| Import | 95 | 1,283 (1,228–1,425) | 14 | 5.5 | 854 (809–865) | 9.0 | 4.0 |
| Render | 36 | 873 (836–958) | 24 | 7.3 | 656 (621–730) | 18 | 5.9 |
| Git | 27 | 868 (863–874) | 32 | 5.1 | 771 (714–806) | 29 | 4.9 |
| Copy | 13 | 573 (526–613) | 44 | 5.1 | 552 (531–586) | 42 | 5.2 |
| Extract | 14 | 380 (322–386) | 27 | 4.5 | 377 (358–387) | 27 | 5.1 |

## Peers

A separate series, without `--peer`. Three file systems were measured at a time, on separate CPUs and one disk, and nelfs's
jobs took up to 31% longer than above. Compare only within this table.

| | Local | Mount | `nelfs run` | MooseFS strict | MooseFS default | sshfs default |
|---|--:|--:|--:|--:|--:|--:|
| Build, ms | 251 | 1,657 | 1,156 | 10,928 | 8,501 | 833 |
| Import, ms | 110 | 1,347 | 905 | 4,683 | 364 | 263 |
| Render, ms | 37 | 964 | 656 | 2,636 | 580 | 593 |
| Git, ms | 27 | 1,032 | 882 | 2,287 | 677 | 573 |
| Copy, ms | 10 | 753 | 680 | 1,670 | 431 | 322 |
| Extract, ms | 14 | 473 | 436 | 1,261 | 392, two runs | 335 |
| `create-rename`, µs | 42 | 3,381 | | 4,485 | 2,693 | 1,651 |
| `unlink`, µs | 17 | 970 | | 856 | 512 | 378 |
| Sequential write, MiB/s | 1,780 | 416 | | 582 | 295 | 586 |
| Sequential read, MiB/s | 7,328 | 666 | | 862 | 333 | 427 |

**Strict** turns off MooseFS 3.0.117's client caches, and syncs its changelog and, at close, its chunks. With **default**
settings it and sshfs 3.7.3 cache, can return stale answers, and acknowledge mutations before they are durable. The peers use
neither encryption nor a loop device.

## A real build

Redis 7.0.15 with `make -j5 MALLOC=libc`; the built server must print its version. The four ran at once, on separate CPUs.

| | Local | `nelfs run` | MooseFS default | sshfs default |
|---|--:|--:|--:|--:|
| Seconds (range) | 17.3 (15.3–17.4) | 32.1 (31.6–33.9) | 39.1 (39.1–41.7) | 32.2 (32.0–34.7) |

## With network delay

Milliseconds with `nelfs cluster up --delay`, from the same series as the peers. The simulated delay busy-waits on the
workstation's CPUs, which a real network does not.

| Job | Mount, 100 µs | `nelfs run`, 100 µs | Mount, 200 µs | `nelfs run`, 200 µs |
|---|--:|--:|--:|--:|
| Build | 2,018 | 1,597 | 2,412 | 1,638 |
| Import | 1,944 | 1,431 | 2,096 | 1,466 |
| Render | 1,398 | 1,144 | 1,444 | 1,194 |

Without a cache, each serial call waits for the network, so nelfs needs a low-latency one. With delay, these jobs run at
0.9 to 1.2 times the speed of commit 1c02a8f.

## Targets

A speedup is against commit 1c02a8f, in alternating runs. Three figures for a call are those of `libc`, `libc-computing` and `libc-busy`.

| Measure | Target | Measured | Met |
|---|---|---|---|
| `stat` under `nelfs run`, speedup | 2.5, 4, 4 | 1.7, 1.3, 1.9 | no |
| Failed `open` under `nelfs run`, speedup | 2.5, 4, 4 | 1.5, 1.3, 2.0 | no |
| `open` + `close` under `nelfs run`, speedup | 3, 4, 4 | 1.5, 1.3, 1.7 | no |
| Those calls through the mount, speedup | 1.5, 2, 3 | 1.1–1.4, 1.0–1.1, 1.1–1.3 | no |
| Those calls in `libc-overloaded`, p50 | under 1 ms | 0.15–0.80 ms | yes |
| `stat` from 32 callers under `nelfs run` | 250,000/s | 68,000/s | no |
| The workstation's CPU time for each | 100 µs | 281 µs | no |
| Build, import, render under `nelfs run`, speedup | 3 | 1.3, 1.0, 1.0 | no |
| The same through the mount | 2 | 1.1, 1.2, 1.1 | no |
| Git, copy, extract under `nelfs run`, speedup | 2.5 | 1.1, 1.5, 1.4 | no |
| Each job's time ÷ its roofline | 1.3 | 2.7–7.3 | no |
| `unlink`: two round trips + 1.2 flushes + 100 µs | 440 µs | 876 µs | no |
| `create-rename` and `unlink`, speed ÷ MooseFS strict | 3, 2 | 1.3, 0.9 | no |
| Reads of 1 MiB and of 16 MiB | 2,048 MiB/s | 820, 1,696 MiB/s | no |
| First scan of a mapping | 1,536 MiB/s | 1,152 MiB/s | no |
| Reads of 64 KiB, time ÷ bare TLS | 1.3 | 2.8 | no |
| Sequential write, unmirrored and mirrored, rate ÷ local | 80% | 29%, 20% | no |
| Sequential read and write, speed ÷ the best peer | 2, 1.2 | 0.8, 0.7 | no |
| Generated build under `nelfs run` | twice the best caching peer's speed, or 1.3 times the local time | 0.7; 3.9 | no |
| Redis | the same | 1.0; 1.9 | no |
| LevelDB | the same | not measured | |

## Mutations and large files

| Case | Mount (range) | Roofline |
|---|--:|--:|
| `create-rename`, µs | 3,295 (3,223–3,323) | |
| `append`, µs | 177 (156–200) | |
| `unlink`, µs | 876 (823–891) | |
| `readdir`, µs | 695 (585–725) | |
| Writes of 1 MiB, MiB/s | 527 (468–565) | 1,789 |
| The same, mirrored | 392 (385–423) | 2,009 |
| Writes of 16 MiB, MiB/s | 409 (388–460) | 1,972 |
| Reads of 64 KiB, MiB/s | 271 (257–302) | 763 |
| Reads of 1 MiB, MiB/s | 820 (722–911) | 911 |
| Reads of 16 MiB, MiB/s | 1,696 (1,688–1,826) | 885 for each connection |
| First scan of a mapping, MiB/s | 1,152 (834–1,223) | 898 for each connection |

## bb20c46 against 06d6d31

Milliseconds, by the method of docs/reference/benchmarks.md, on an otherwise idle machine with 32 AMD EPYC vCPUs and Linux 6.18. The versions alternated, three runs each.

| Job | Mount: 06d6d31 | bb20c46 | Ratio | `nelfs run`: 06d6d31 | bb20c46 | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Build | 1,710 (1,470–1,830) | 1,590 (1,510–1,740) | 0.93 | 928 (927–989) | 1,060 (983–1,060) | 1.14 |
| Import | 1,710 (1,620–1,840) | 1,470 (1,430–1,730) | 0.86 | 1,140 (1,100–1,170) | 1,190 (1,180–1,230) | 1.04 |
| Render | 857 (853–981) | 884 (882–965) | 1.03 | 672 (660–712) | 637 (589–746) | 0.95 |
| Git | 1,050 (989–1,110) | 919 (884–943) | 0.88 | 935 (909–941) | 775 (752–817) | 0.83 |
| Copy | 887 (881–899) | 729 (720–782) | 0.82 | 923 (890–946) | 789 (729–794) | 0.85 |
| Extract | 663 (658–702) | 475 (461–508) | 0.72 | 730 (694–751) | 548 (529–550) | 0.75 |

Jobs that write gain from the log's single device write. Jobs that read gain nothing beyond the ranges: their time is in the mount's upcalls, which the event loops
and the annotation do not change. Under `nelfs run`, the build and the imports are 4 to 14% slower. The cause was not measured. A candidate is
that a call which the loop declines is slower: 72 µs instead of 57 in one pair of runs.

`nelfs bench farm --mounts 32` in the same runs, with all hosts on that machine. Seconds until the last worker; every result was right.

| Phase | 06d6d31 | bb20c46 | Limit, one server |
|---|--:|--:|--:|
| Launch | 1.85 (1.75–2.40) | 1.61 (1.59–1.79) | 0.70 |
| Compile | 1.12 (1.01–1.18) | 0.86 (0.85–0.91) | 0.12 |
| Load | 0.20 (0.20–0.22) | 0.21 (0.20–0.22) | 0.036 |
| Publish | 0.137 (0.126–0.146) | 0.084 (0.079–0.096) | 0.004 |
| Total | 3.21 (3.19–3.94) | 2.79 (2.75–2.95) | 0.86 |
