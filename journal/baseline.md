# Baseline

The first complete system: a plain FUSE mount with one round trip per path
component, and a log flush plus an fsync for each mutation. Later changes state
their gain against these figures. The tag `baseline` is commit c93f6aa. The figures
were measured three commits before it, at e920e01; the product differs only by a
retry of `open_by_handle_at` and a fix to the cached size of an unlinked file.

## Method

    nelfs cluster up --dir D --servers 1 --clients 1
    nelfs bench D/mnt/client0/vol0 --compare LOCAL --compare PEER... \
        --runs 1 --duration 500ms --sequential-mib 128 --json

Three rounds, each with newly started servers. Within a round, each case runs in
all six directories in turn. docs/reference/benchmarks.md describes the cases and the peers.

The machine was an otherwise idle virtual machine on a shared host: 32 AMD EPYC
vCPUs, 125 GiB, Linux 6.18, ext4 on virtio, loopback TCP. nelfs alone uses TLS,
and its server has a journaled ext4 image on a loop device, where the peers use
the root file system directly.

## Figures

Mean time or rate: the median of the three rounds, and their range.

| Case | nelfs | Local disk | MooseFS strict | MooseFS default | sshfs strict | sshfs default | nelfs p50/p99, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| stat-depth-1, µs | 676 (652–736) | 2.2 (1.94–2.21) | 248 (241–277) | 230 (214–260) | 528 (514–579) | 2.51 (2.25–2.63) | 672/909 |
| stat-depth-8, µs | 3,120 (2,940–3,460) | 2.5 (2.48–2.82) | 1,640 (1,480–1,810) | 230 (179–268) | 2,710 (2,450–3,390) | 3.63 (3.43–4.31) | 3,110/3,800 |
| failed-open, µs | 2,880 (2,640–3,130) | 3.16 (2.9–3.37) | 1,650 (1,520–1,660) | 226 (224–231) | 2,630 (2,620–2,750) | 201 (181–204) | 2,850/3,900 |
| open-read-close, µs | 3,650 (3,310–3,710) | 5.8 (5.12–6.02) | 2,040 (2,000–2,410) | 454 (402–488) | 3,300 (3,040–3,360) | 532 (532–541) | 3,570/4,520 |
| create-rename, µs | 6,290 (5,830–6,470) | 37 (36.1–41) | 3,660 (3,590–3,950) | 2,200 (2,090–2,370) | 4,080 (3,270–4,170) | 1,640 (1,490–1,640) | 6,230/8,190 |
| append, µs | 1,680 (1,540–1,820) | 1.44 (1.43–2) | 158 (156–202) | 165 (156–181) | 172 (156–176) | 91.5 (89–103) | 1,670/2,260 |
| unlink, µs | 2,110 (2,080–2,280) | 14.7 (14.3–15.9) | 712 (677–730) | 455 (430–490) | 848 (845–877) | 419 (411–429) | 2,130/2,780 |
| readdir, µs | 1,380 (1,300–1,440) | 118 (117–135) | 706 (700–726) | 721 (642–764) | 3,600 (3,450–3,630) | 287 (284–329) | 1,290/2,720 |
| stat-parallel, calls/s | 3,200 (2,920–3,200) | 2,950,000 (2,810,000–3,030,000) | 1,460 (1,450–1,600) | 12,100 (11,600–12,600) | 1,050 (1,020–1,050) | 2,530,000 (2,410,000–2,650,000) | 9,700/14,200 |
| sequential-write, MiB/s | 151 (64.8–160) | 1,880 (225–2,080) | 508 (285–556) | 508 (224–557) | 406 (316–446) | 383 (273–615) | 6,160/15,300 |
| sequential-read, MiB/s | 338 (162–373) | 8,200 (7,610–9,790) | 591 (290–709) | 276 (244–534) | 552 (507–633) | 387 (347–413) | 2,780/4,780 |
| build-full, s | 13 (12.7–13.5) | 0.381 (0.344–0.396) | 12.5 (12.4–12.8) | 2.35 (2.19–2.4) | 16.9 (16–17.5) | 2.08 (1.92–2.13) |  |
| build-no-op, s | 1.07 (0.922–1.17) | 0.0392 (0.0347–0.0403) | 0.561 (0.558–0.622) | 0.211 (0.182–0.216) | 0.907 (0.88–1.01) | 0.121 (0.114–0.126) |  |

Every answer was right in every directory. The first round's sequential figures
are low for all six, the local disk included.

## What they say

- A stat takes 0.68 ms at depth 1 and 3.1 ms at depth 8: 0.35 ms for each further
  component. MooseFS strict pays 0.2 ms. Both the count and the cost of round
  trips have to fall.
- The build takes 34 times as long as on the local disk, as long as on MooseFS
  strict, and 6 times as long as on the caching peers.
- The append is the worst ratio, 10 times MooseFS strict, because nelfs makes
  each write durable and the peers wait for close or never flush.
- 32 threads reach 3,200 stats/s, only 10 times one thread's rate.

## A first attempt on a busy machine

The first run (commit d5cffe3, default sizes, `--runs 3`) shared a 32-vCPU
machine on Linux 7.3 with other test suites, at load averages from 20 to over 150. We
expected alternation to cancel the load. It kept the order of the peers, but the
load changed faster than one round: nelfs's failed open came out 26% faster than
its stat at the same depth. Those figures are kept only because they include
GlusterFS and a server without a loop device (`--disk directory`, unjournaled),
which suggests that the image accounts for about half of a mutation's time.

| Case | nelfs, image | nelfs, directory | Local disk | MooseFS strict | MooseFS default | sshfs strict | sshfs default | GlusterFS strict | GlusterFS default |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| stat-depth-1, µs | 907 | 1,210 | 2.81 | 320 | 350 | 850 | 3.23 | 2,960 | 7.39 |
| stat-depth-8, µs | 7,350 | 7,570 | 3.19 | 5,900 | 698 | 9,010 | 6.06 | 23,100 | 9.34 |
| failed-open, µs | 5,420 | 5,780 | 3.64 | 5,000 | 662 | 7,300 | 301 | 21,500 | 1,460 |
| open-read-close, µs | 7,510 | 7,940 | 6.88 | 5,820 | 1,170 | 8,640 | 1,170 | 22,800 | 1,760 |
| create-rename, µs | 18,600 | 11,600 | 63.3 | 10,700 | 5,630 | 6,420 | 2,670 | 20,400 | 7,680 |
| append, µs | 4,170 | 1,680 | 1.48 | 377 | 400 | 398 | 199 | 1,080 | 384 |
| unlink, µs | 5,280 | 3,150 | 15.6 | 1,810 | 1,150 | 1,940 | 573 | 5,030 | 1,340 |
| readdir, µs | 2,030 | 2,240 | 98.2 | 1,790 | 1,750 | 5,100 | 663 | 5,990 | 12,500 |
| stat-parallel, calls/s | 2,840 | 2,660 | 3,100,000 | 1,010 | 7,950 | 759 | 1,680,000 | 437 | 2,200,000 |
| sequential-write, MiB/s | 90.8 | 132 | 1,330 | 454 | 448 | 306 | 338 | 82.2 | 248 |
| sequential-read, MiB/s | 278 | 263 | 7,320 | 634 | 374 | 407 | 489 | 96.5 | 2,810 |
| build-full, s | 23.4 | 26.4 | 0.865 | 20.7 | 4.49 | 21.1 | 3.85 | 66.4 | 8.03 |
| build-no-op, s | 1.45 | 1.12 | 0.0465 | 0.631 | 0.218 | 0.449 | 0.112 | 2.17 | 0.298 |

## Decisions in the benchmark

- **Direct system calls relative to a directory descriptor.** `os.Open` adds
  fcntl and epoll_ctl calls, and an absolute path would make "depth 8" depend on
  where the mount is. The calls sit in one table of functions, which the tests
  use to inject wrong answers, and which a libc driver can replace.
- **No allocation or formatting in a timed step.** A 4 KiB buffer for each read
  made a local open+read+close take 11.1 µs instead of 7.2 µs.
- **Sequential data is generated first and compared afterwards.** Doing either
  between calls would give a peer's write-behind and read-ahead untimed work.
- **The generated project prints a checksum of a constant in every file**, so a
  stale source or a lost object changes the output instead of passing.
