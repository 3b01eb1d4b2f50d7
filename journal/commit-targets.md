# The commit path against its targets

06d6d31 against the current code, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18: three alternating runs, median (range). All nodes shared that machine.
[publish.md](publish.md) has the publish phase.

## One caller, and jobs

`nelfs cluster up` with ext4 images, `nelfs bench --runs 1 --duration 1500ms --job-size 40`, and 100 SQLite transactions of one insert, on 32 vCPUs. The mirrored cases ran on 8, beside the
cases of the next sections. Times are in ms.

| Case | 06d6d31 | Now | Gain; target | Mirrored: 06d6d31 | Now | Gain; target |
|---|--:|--:|--:|--:|--:|--:|
| `unlink` | 1.41 (1.20–1.44) | 1.14 (1.03–1.18) | **1.24**; 1.5 | 3.28 (3.10–3.65) | 1.54 (1.50–1.66) | 2.13; 1.7 |
| create, write, close, rename | 4.53 (4.15–4.83) | 3.94 (3.57–3.96) | **1.15**; 1.5 | 9.13 (8.35–9.96) | 5.01 (4.77–5.54) | 1.82; 1.7 |
| `git clone` | 1,180 (1,110–1,240) | 931 (880–949) | **1.27**; 1.4 | 2,090 (2,080–2,240) | 1,380 (1,340–1,430) | **1.51**; 1.7 |
| `cp -a` | 1,230 (1,220–1,240) | 1,040 (893–1,070) | **1.18**; 1.4 | 2,420 (2,370–2,440) | 1,470 (1,350–1,510) | **1.65**; 1.7 |
| `tar x` | 1,050 (1,010–1,070) | 751 (672–752) | 1.40; 1.4 | 2,460 (2,310–2,520) | 1,300 (1,250–1,330) | 1.89; 1.7 |
| SQLite | 2,360 (2,270–2,470) | 1,690 (1,570–1,800) | 1.40; 1.4 | 4,910 (4,620–5,020) | 2,700 (2,570–2,760) | 1.82; 1.7 |

The ratio to the limit of one round trip and one device write was not measured in these runs.

**What stands in the way** is one flush for each call that a promise makes durable. `nelfs trace` shows these:

| Job | Calls that flush | Could one go? |
|---|---|---|
| `cp -a`, each file | create, `utimensat` (which covers the write), the ACL | No |
| `tar x`, each file | create, `utimensat`; as root also `chown` and `chmod` | A `chown` that changes only the ctime. Not built: only root's `tar` makes it |
| `git clone`, each file | create, and the `fstat` that shows the write ([hot-files.md](hot-files.md)) | No |
| SQLite, each transaction | 9 locks, the journal's creation, sync and removal, 3 overwrites, **2 `fsync`s after overwrites**; as root a `chown` and the write after it | The `fsync`s flushed only an outcome, and no longer do |
| Any change within a tick of its directory's last, before Linux 6.13 | **A second flush** | Gone; see below |

In one trace of a mirrored create, write, close, rename and unlink on busy CPUs, the four flushes took 2.4 of 6.2 ms, and the waits for the standby's tree 0.7.
1.4 ms were in the mount and the caller.

### The second flush on older kernels

A directory's mtime must grow with each change, and recovery must derive it from the intent. A change whose time was not later than the directory's took the next nanosecond, and flushed its outcome.
Before Linux 6.13 the clock of files advances once a tick, so that was every serial change within 4 ms of its predecessor. The machines above never showed it.
With a clock that stands still, `TestChangesWithinOneTickTakeOneFlushAndKeepTheirDirectoryTime` counts 2 flushes before and 1 now. The time on such a kernel was not measured.

| Option | Verdict |
|---|---|
| Make the intent's time strictly increasing | A new file would be newer than one that is written after it, in the same tick |
| Let recovery add the nanosecond too | It lacks the previous stamp after a checkpoint |
| **Reserve the directory's time with the intent** | Chosen. A creation stores it in a field that it did not use, so the format's version stays |

## Mutations of 4,000 callers

`nelfs bench server --phases mutation --files 1000` with 16 vCPUs for the server, and `TestMirroredMutationRate -full -network-delay 0`. Both versions had the current load generator.

| | 06d6d31 | Now | Target |
|---|--:|--:|--:|
| Mutations/s | 24,900 (21,100–28,000) | **27,300** (27,200–27,900) | 50,000 |
| The server's CPU time for each, µs | 368 (327–401) | 366 (361–366) | |
| Mirrored, mutations/s | 6,820 (6,360–10,100) | **17,900** (17,100–18,500) | 30,000 |
| The primary's CPU time for each, µs | 695 (515–702) | 499 (492–510) | |
| The standby's | 154 (136–162) | 205 (196–205) | |

**Both miss, and the CPU time of a mutation was not cut.** At 366 µs, 50,000 a second need 18 CPUs. On four saturated CPUs the same mutation takes 150 to 190 µs, and its profile is flat:

| Share of a mirrored primary's CPU time | |
|---|--:|
| ext4's work for the call itself, and its hidden link | 11% |
| Receiving, and sending the reply | 13% |
| Switching credentials, three times | 9% |
| Allocation and garbage collection | 7% |
| Setting the times of the file, its directory and the marker | 3% |
| Locks, path walks, the log, the user database and many smaller parts | The rest |

The disk is not the limit: 16 local threads made the same calls on such an image at 94,000/s, with a `syncfs` after every 16,384. The server used only 10 of its 16 CPUs, and **why is not known**,
since no profile was taken on that many. Goroutine dumps on four CPUs show most of the tokens waiting for a flush, at 150 to 300 flushes a second of under 1 ms each.

| Guess | Result |
|---|---|
| Each mutation's `utimensat` of the marker, and its drain of fanotify's queue, are serial | Concurrent calls now share both. 30,900/s (26,900–31,700) became 31,200 (28,700–31,900), on 32 vCPUs with `TestMutationRate`: no gain |
| Goroutines are started and woken under the mutexes of the tokens and the log, and some `sync.Mutex` hands over from sleeper to sleeper | Changed, and not measured by itself. The rate did not rise |
| The standby's serial part | Decoding left the applier, with the first row's changes: 17,000/s (13,700–18,600) became 18,700 (17,200–19,300), within the ranges. Alias notes without a mutex and 16 workers added nothing. Its groups have 70 changes on average |
| The flushing goroutine loses its P between `pwrite` and `fdatasync`, and gets one only when all CPUs are idle | One `pwritev2` with `RWF_DSYNC` gave 6,100, 7,200 and 11,700/s against 5,400, 7,500 and 7,200, on three busy CPUs. That decides nothing, so it was not kept. **Try this first on 16 idle CPUs**, and then more tokens |

## The other cases

Each had 6 to 12 vCPUs of its own. The disks were simulated in memory, with 250 µs added to a flush, except for the large writes.

| Case | 06d6d31 | Now | Target |
|---|--:|--:|--:|
| Create and unlink beside 20 bulk writers at 200 MiB/s, p50 in ms | 431 (404–517) | 19.8 (19.6–19.9) | 20 |
| Those writers, MiB/s | 181 (129–183) | 171 (163–172) | |
| The same, mirrored: ms | 678 (663–690) | 48.5 (44.1–48.8) | |
| MiB/s | 102 (92–105) | 123 (122–124) | |
| Mirrored creates in 30,000 cold directories, a second | 151 (149–152) | 1,626 (1,538–1,759) | |
| Their share of the unmirrored rate | 8% | 74% (70–77) | 70% |
| Writes of 1 MiB, MiB/s; share of local | 409 (388–431); 38% | 453 (394–498); **38%** | 75% |
| Writes of 16 MiB | 428 (364–436); 36% | 471 (465–520); **42%** | 65% |
| 1,000 lockers on 20 mounts: `LOCK_SH` a second | 217 (201–219) | 6,860 (6,110–7,100) | 5,000 |
| `LOCK_EX` | 214 (211–225) | **511** (502–547) | 1,500 |
| An append with 200 idle readers, ms | 16.7 (16.6–18.7) | **12.1** (11.9–14.3) | 2 |

| Miss | What stands in the way |
|---|---|
| Large writes | One caller's stages run in turn. On busy CPUs a MiB takes 0.5 ms in the mount outside its call, and 1.5 ms for TLS, the sockets and the server's `pwrite`, where the target allows 1.1 ms in all. Several connections gained nothing. The server now reuses a write's frame, and starts each part's writeback at once; on busy CPUs the latter took 16 MiB from 45–50 ms to 39–41 |
| Exclusive locks | A handover took exactly one flush, of 780 µs, so 1,280 a second is that disk's limit while a grant is durable. The rest is the holder's round trip through its mount, which is idle meanwhile |
| Idle readers | Each append needs a round trip to each reader ([hot-files.md](hot-files.md)). They run in parallel, and cost the server alone 23 ms of CPU time, on 12 vCPUs that the 200 mounts shared |

**Mirrored bulk writers** logged the first 4 MiB of each file, which checkpoints wrote again without pacing, so the other user's p99 was 547 ms. A user who has an unlogged write
running now logs no large extension. That came after the table. On four busy CPUs, two runs each gave a p99 of 545 and 1,040 ms before, and 169 and 198 after; the p50 stayed near 47.
