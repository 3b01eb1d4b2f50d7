# The commit path against its targets

06d6d31 against the current code, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18: three alternating runs, median (range). All nodes shared that machine.
[publish.md](publish.md) has the publish phase. [The second series](#the-second-series) has the latest figures, and the limits.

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

The disk is not the limit: 16 local threads made the same calls on such an image at 94,000/s, with a `syncfs` after every 16,384. The server used only 10 of its 16 CPUs; the second series examines why. Goroutine dumps on four CPUs show most of the tokens waiting for a flush, at 150 to 300 flushes a second of under 1 ms each.

| Guess | Result |
|---|---|
| Each mutation's `utimensat` of the marker, and its drain of fanotify's queue, are serial | Concurrent calls now share both. 30,900/s (26,900–31,700) became 31,200 (28,700–31,900), on 32 vCPUs with `TestMutationRate`: no gain |
| Goroutines are started and woken under the mutexes of the tokens and the log, and some `sync.Mutex` hands over from sleeper to sleeper | Changed, and not measured by itself. The rate did not rise |
| The standby's serial part | Decoding left the applier, with the first row's changes: 17,000/s (13,700–18,600) became 18,700 (17,200–19,300), within the ranges. Alias notes without a mutex and 16 workers added nothing. Its groups have 70 changes on average |
| The flushing goroutine loses its P between `pwrite` and `fdatasync`, and gets one only when all CPUs are idle | One `pwritev2` with `RWF_DSYNC` gave 6,100, 7,200 and 11,700/s against 5,400, 7,500 and 7,200, on three busy CPUs. That decided nothing. The second series has both this and more tokens on 16 idle CPUs |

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

## The second series

Commit ad106b81 on the same kind of machine, with all nodes on its 32 vCPUs, mirrored too. Three runs that alternate with 06d6d31; median (range). The host withheld 40 vCPU-seconds from this version's third run.

### One caller against the limit

`nelfs bench --runs 1 --duration 700ms --job-size 40`. Times are in ms.

| Case | 06d6d31 | Now | Gain; target | Mirrored: 06d6d31 | Now | Gain; target |
|---|--:|--:|--:|--:|--:|--:|
| `unlink` | 1.38 (1.36–1.46) | 1.04 (1.02–1.05) | **1.33**; 1.5 | 3.37 (3.27–3.76) | 1.69 (1.67–1.75) | 1.99; 1.7 |
| create, write, close, rename | 4.47 (4.15–4.53) | 3.44 (3.35–3.48) | **1.30**; 1.5 | 9.33 (9.05–11.1) | 5.71 (5.58–5.84) | **1.63**; 1.7 |
| `git clone` | 1,070 (1,030–1,210) | 970 (823–985) | **1.10**; 1.4 | 2,310 (2,120–2,530) | 1,540 (1,470–1,570) | **1.50**; 1.7 |
| `cp -a` | 1,120 (1,110–1,200) | 974 (896–1,020) | **1.15**; 1.4 | 2,570 (2,520–2,830) | 1,620 (1,590–1,620) | **1.59**; 1.7 |
| `tar x` | 999 (937–1,060) | 708 (659–737) | 1.41; 1.4 | | | |

The gains of the first two rows since the first series are probably the mount's: no change to the server shortened a serial call. The jobs' differences from that series are within their ranges.

A bare durable write of 8 KiB to the image took 372 µs (330–429) after a pause of 400 µs. A `stat` of one component through the mount took 143 µs (134–145), and a bare TLS round trip takes 20.

| The limit has | `unlink`: one write and one round trip | Create to rename: three and four |
|---|--:|--:|
| Round trips through the mount | 515 µs; 2.0 times | 1,690 µs; 2.0 times |
| Bare round trips | 392 µs; **2.7** times | 1,200 µs; **2.9** times |

One median `unlink` on five CPUs of a shared Xeon guest with Linux 7.3, from the system calls that `perf record` saw. Tracing adds about a sixth.

| Stage | µs | Could it go? |
|---|--:|---|
| The kernel's LOOKUP, with its round trip | 200 | Only with `nelfs run`, which sends the path with the mutation |
| The UNLINK upcall, and the request | 50 | |
| Decoding, locks, checks and the intent | 100 | Its system calls take 13 |
| **The log's write and flush** | **280** | No |
| The hidden link, the unlink, the directory's time and the marker | 85 | The link takes 26 |
| The outcome, the witness and the reply | 60 | Waking the witness's writer and the reaper takes about 15 |
| The mount's reply to the kernel | 30 | |
| Total | 805 | |

**The device's time depends on how long it has been idle.** On that guest the bare write took 156, 245, 308 and 348 µs after pauses of 0, 150, 400 and 1,000 µs, so the server's 280 to 370 are the hardware's.
That is also why dropping the commit record gained less than half: its flush followed at once, and was the cheap one. No other stage has a part above 4% that could go, and the target needs 11 to 13%.

| Way to write, µs on the EPYC guest | On the image | On its virtio disk | Verdict |
|---|--:|--:|---|
| `pwrite` and `fdatasync` | 395 (343–466) | 162 (149–167) | |
| **`pwritev2` with `RWF_DSYNC`** | 388 (337–456) | 160 (141–162) | Kept. It saves a trip through Go's run queue, and on a device with FUA the flush of the cache. No such device was measured or tested |
| The same through Linux AIO, polling for its end | 324 (280–370) | 5,750 | No |
| A polled write, and `fdatasync` | 340 (290–400) | 308 (264–314) | No |

Without FUA, `iomap_dio_complete` calls `generic_write_sync`, which is the same flush. With it, only that write is durable. So a batch of several writes, the end marker and the checkpoints keep `fdatasync`.

`cp -a` takes 3.1 flushes of the log for each file, and `tar x` as root 4.1; each is a call that the manual promises durable.

### Why 16 CPUs were not busy

`nelfs bench server --phases mutation --files 1000` has 256 directories. The same seven calls from 16 local threads, with a `syncfs` after every 16,384, reach **339,000 a second** (329,000–339,000) on that image.
No profile could be taken on 16 CPUs, so builds with a switch for each suspect were timed, for 1.8 s each.

| Variant | Mutations/s | CPU time of each, µs | CPUs in use |
|---|--:|--:|--:|
| Unchanged | 28,800 (28,000–30,000) | 344 | 9.9 |
| On 4 CPUs; on 8 | 11,300; 18,400 | 285; 307 | 3.2; 5.6 |
| **Two Ps for each CPU** | 33,700 (32,800–34,200) | 354 | 11.9 |
| Four | 35,600 (32,500–35,600) | 352 | 12.5 |
| 128 tokens | 23,600 (23,200–25,800) | 361 | 8.5 |
| No yield before a queued call; no sleeper keeps its P; `GOGC=2000` | 29,500; 29,900; 28,100 | 350; 349; 356 | 10 |
| No write of the log (a bound, like the next rows) | 30,600 (30,300–31,100) | 330 | 10.1 |
| No reaper | 31,000 (29,000–31,500) | 327 | 10.1 |
| No marker and no clock file | 30,000 (29,100–31,400) | 327 | 9.8 |
| No fanotify | 34,200 (34,200–35,200) | 312 | 10.7 |
| No switch of credentials | 38,400 (36,700–40,000) | 277 | 10.6 |
| The last three together | 42,500 (41,100–43,200) | 246 | 10.4 |

**None of these is a serial section.** Even four CPUs are idle for a fifth of the time, and only more Ps raise the share. My reading is that a thread which sleeps in the kernel keeps its P until Go's monitor takes it,
and that each handover then waits for a wake-up of 35 µs. On four CPUs the mutex and block profiles showed no contended `sync.Mutex`.

**What stands in the way is CPU time.** A mutation takes 285 µs even on four CPUs, of which the file system's own work is about 40. 50,000 a second allow 320 µs with no idle time at all. The profile is flat, and the
two largest parts are promises: the kernel checks each call as its user, and foreign changes are noticed. Without both, the rate still misses.

| Change | Gain by itself |
|---|---|
| `RWF_DSYNC`, and the callers of the marker and of fanotify's drain wake together (`sharedcall`) | 26,600 (25,900–28,300) to 27,400 (27,200–29,500), within the ranges; 2 to 5% less CPU time in each pair |
| Two Ps for each CPU while most requests are jobs | 17%, above. Only from 8 CPUs on, since on one they [delayed other users](tail-latency.md) |
| A mutation opens its cached directories with one `openat2`, and drains fanotify's queue only every 128th time; with the next row | 28,700 (18,100–31,400) to **32,500** (26,000–35,600) |
| The changes of one directory share their `utimensat` ([hot-files.md](hot-files.md)); with the previous row | All callers in one directory: 13,800 (13,000–14,300) to 16,300 (13,100–20,500) |

**A wrong guess: the journal.** With 4,000 directories, local threads reach only 84,500 a second on the image's journal of 64 MiB, and a log write beside them is stalled for 85% of the time. With 512 MiB they reach 323,000.
I took that for the cause, before I saw that this benchmark has 256 directories. A journal of 512 MiB gave 27,500 against 27,400, a sync after every 65,536 changes 26,400, and 2,048 tokens with those 21,700.

**Mirrored**, `TestMirroredMutationRate -full -network-delay 0 -duration 3s` gave **14,600** a second (14,200–15,000), at 503 µs on the primary, 206 on the standby and 227 in the generator. At 30,000 those need 28 of the 32 vCPUs.
That test does have 4,000 directories, and two such journals on one disk. The first series had 17,900, but the two did not alternate there. On five CPUs of the Xeon guest, with 2,000 callers,
they did: 9,830 (8,570–10,100) before the changes above, and 10,900 (10,600–11,000) after.

They then alternated on a quiet EPYC guest too. 74bacf54 gave 18,000 (16,200–18,400), and 8e0ab09c **17,900** (17,500–17,900), at 434 µs on the primary, 192 on the standby and 201 in the generator. So the 14,600 was not the code's, and the changes gain nothing when mirrored.

### The other cases

The first four ran side by side at commit 0ed15f75, on 6 to 12 vCPUs each and simulated disks, without 06d6d31.

| Case | Now | Target | What stands in the way |
|---|--:|--:|---|
| Create and unlink beside 20 bulk writers, p50 in ms; mirrored | 19.8 (19.6–28.1); **28.5** (26.7–28.8) | 20 | Folios of 1 MiB ([unlogged-payloads.md](unlogged-payloads.md)). The writers had 172 and 138 MiB/s |
| Mirrored creates in 30,000 cold directories, as a share of unmirrored | 85% (83–90), 1,900 a second | 70% | |
| 1,000 lockers: shared; exclusive locks a second | 5,200 (5,020–5,360); **459** (449–489) | 5,000; 1,500 | Each handover took 1.00 flushes of 900 µs (820–902), which allows 1,110 a second. The holder's two round trips, for the size and for the unlock, come on top |
| An append with 200 idle readers, ms | **12.7** (12.5–12.8) | 2 | It takes 24 ms of the server's CPU time and 85 of the readers', which is 9 ms on the 12 vCPUs that they shared |
| Writes of 1 MiB, MiB/s | **431** (276–464) | 75% of 1,580 | [large-writes.md](large-writes.md#where-the-time-of-a-write-goes). Writing to the image directly gave 1,015 (173–1,118), which is 64% |
| Writes of 16 MiB | **614** (588–674) | 65% of 1,650 | The same; 1,055 (879–1,138), which is 64% too |
