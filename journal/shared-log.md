# Appends to a shared log

## Problem

One idle `tail -f` on another machine took a log from 5,700 appends/s to 630, and 24 writers made 670/s together. Above 16 clients with a reference nobody was told of a new size, so `sendfile` and `copy_file_range` silently stopped early. A client that had only looked the file up counted among those 16.

All figures are from a busy machine, with every mount on the server's CPUs. [server-figures.md](server-figures.md) has the last ones.

## Who is told

An open for reading now grants a hold, and every such holder is told, at any count. A reference costs the writers nothing. A mount of the first release has no such hold, so its references still count.

A write-only client needs the size only for the offset of an unlocked append. The rule for telling it decided the rate of 100 mounts:

| Rule | Appends/s | Result |
|---|---|---|
| After each append that no later one has followed during its flush | 580 | Clients without a kernel reached 13,800, which hid the fault. Writers that wait for 99 refreshes leave few that append, so nearly every append is the last. |
| Only when no other append is running or waiting for such refreshes | 1,200–2,700 | The first version did not wait for the closing refresh, and the next append's offset was wrong in the conformance suite. |
| The same, but the last call first waits 0.1 ms for each writer in case another append arrives | 2,500–2,900 | Not kept: 44 more lines, for a gain within the noise of two runs. |

Above 256 write-only clients they are not told of appends at all.

## The size in the refresh

Each reader used to look the size up. The refresh now carries it, if only writes have changed it and they are durable. The mount uses it only to raise its size, and only if it has confirmed no other since the frame arrived. Otherwise it looks the size up. A reader that gets frames every 100 ms allowed 5 appends/s before and 10 afterwards. With 16 idle readers the rate went from 188 to 378, in one run each.

The first limit in the benchmark used the round trip of processes that poll, 60 µs. A refresh wakes processes that have slept through a flush, for which a bare `fstat` takes 350 µs. The benchmark now prints both.

## A slow reader still sets the pace

A reader that answers within 3 s costs each append its round trip: 10 appends/s at 100 ms, for as long as it has the file open. `copy_file_range`, `sendfile` and `FIONREAD` end at the kernel's size without an upcall, so the mount cannot even fail them. Both options were compared by reasoning, and neither was built:

| Option | Fault |
|---|---|
| Stop waiting for that reader | Its copies silently end early. |
| Raise its size by 2⁴⁰, so that copies ask the server, and lower it for a seek, a lock or a page read | `FIONREAD` lags, and `statx` with `AT_STATX_DONT_SYNC` shows the raised size. A page read would expose zeros unless the size is lowered first. |

## Sharing flushes

A write held its inode lock across its flush, so a log took one append for each flush.

| Option | Result |
|---|---|
| The first append of a queue commits those behind it, with consecutive offsets | 235 lines, and a new ordering rule in redo for a failure inside a batch. It passed its crash test and timed out in the simulation, probably because one reservation exceeded the small log. Not landed. |
| A mark that belongs to no session | Not built. A standby of the first release would wait for that session's replay for ever. |
| Execute under any session's mark, unlock, and then flush | Chosen: 35 lines and no new record. 100 generated clients without a kernel made 13,800 appends/s, in one run on four busy CPUs. |

The end of a session removes its marks only after its flush, so an append could find a mark that recovery would not. The table now notes that end when it is appended. The first test of this passed without the fix, because redo restores the size of every file that changed since the tree's last sync.

## An overwrite inside a pending extension

A review found that the history model let a pending extension excuse a short `sendfile` even after a later write there had returned. The stricter model exposed a case in the server, by reading: an overwrite changes no size, so it returned while a reader still lacked the extension's. It now joins a resize that is in progress. Joined calls do not keep the state alive for each other, or overlapping overwrites would refresh readers for ever.

## Measured again, after the mounts began to poll

Three runs of `TestSharedLog -full`, on 32 vCPUs whose host was overloaded: they waited for it 20–346 s in each run.

| Load | Appends/s | Limit in the same run |
|---|---|---|
| 1, 4 and 16 idle readers | 704–919, 251–657, 170–520 | At least 89%, 72% and 124% of one flush and one idle round trip; 79%, 49% and 44% with a busy one |
| 100 generated clients | 10,476–14,537 | |
| 100 mounts | 373–896 | 2,238–6,899 with a file each |

**A slow reader.** A build that did not wait for refreshes, as for a silent client, was run beside a mount that was stopped for 100 ms at a time. Appends rose from 11/s to 842/s, and 30 of 30 `sendfile` calls after an append missed it, against 0 of 30. It was not kept. Recalling a reader only once, until it uses the file again, has the same fault: the mount cannot see that use. `do_vfs_ioctl` answers `FIONREAD` from `i_size` with no request and no fanotify event. So while every answer is exact, a serial writer's limit is one append for each round trip of its slowest reader.

**A hundred mounts on one machine.** The first guess was a flood of refreshes to write-only clients. A counter showed 0.4 to 0.5 for each append. On six busy CPUs:

| Build | A file each | One log |
|---|---|---|
| Unchanged, three runs | 1,994–2,790 | 835–977 |
| The load monitor, 14% of the profile, keeps `/proc/stat` open and allocates nothing; three runs. Not kept | 2,614–2,942 | 752–1,009 |
| The server has nice −20; one run | 2,641 | 847 |
| No process polls or monitors the load; one run | 5,939 | 2,163 |

With polling, the mounts together used about 4.5 CPUs at every rate. Without it an append to a private file took 0.8 ms of CPU, which limits six CPUs to 7,400/s. So this machine cannot show 10,000 appends/s from real mounts. The shared log stays near 40% of the private files in each build. The likely cause is that the inode lock passes from one sleeping thread to the next while the CPUs are busy; that was not measured.

## Polling only at a high call rate, and yielding the inode lock

**Polling.** Each of 100 mounts made 10 to 80 calls/s, and two of its readers could poll for 1 ms after each upcall. The load monitor now runs only while the last 16 calls to a server fall within 64 ms, and for 250 ms afterwards. Without the monitor nothing polls. The limit of 250 calls/s lies between the 100 calls/s of each mount at the target and the 500 or more of a serial caller that waits for flushes. No other value was tried. Servers are unchanged.

Backing off when polls end without an event was not built: it needs state at each wait, and leaves the monitor's 14% of the profile. Several mounts that each exceed 250 calls/s can still all poll, which was not measured.

**The inode lock.** An execution trace of the server confirmed the guess above: 93% of all waiting was for that lock, although `mutateTree` used only 0.34 s of CPU time in 2.5 s. Go queues the next holder on the P of the call that unlocks, and that call goes on to its flush. It now calls `runtime.Gosched` first. Yielding in every `keylock.Table.Unlock` that grants a lock was no better on six CPUs (3,051 and 1,486 appends/s against 3,108 and 1,747) and affects every call, so it was not kept.

Appends/s of 100 mounts. Each pair of rows is three alternating runs.

| CPUs | Build | A file each | One log, `O_WRONLY` | With an idle reader | `O_RDWR` |
|---|---|---|---|---|---|
| 6, busy | Before | 1,896–2,972 | 655–989 | 784–1,013 | 381–401 |
| | Call rate | 4,330–5,341 | 1,215–2,587 | 1,518–3,008 | 534–779 |
| 32, quiet | Before | 6,180–7,854 | 1,732–2,479 | 2,653–3,577 | 1,098–1,487 |
| | Call rate | 15,897–17,114 | 3,060–4,314 | 5,146–5,929 | 1,493–2,129 |
| 32, quiet | Call rate | 14,365–16,133 | 3,640–5,254 | 5,016–6,420 | 1,514–2,421 |
| | Call rate and yield | 15,026–16,590 | 7,245–10,424 | 6,015–7,319 | 1,521–2,281 |

**The median of 8,376 misses the target of 10,000.** The yield left 100 generated write-only clients unchanged (15,902–18,818 before, 17,256–19,245 after), and cost those with `O_RDWR` 9% (10,101–10,821 before, 8,449–9,633 after). In the trace, a quarter of the waiting for the lock was by calls that only read, probably the lookups after refreshes without a size. They are the next thing to examine.

The call rate rule left one mount's times within the noise, on eight quiet CPUs:

| Case | Mount, before | Mount | `nelfs run`, before | `nelfs run` |
|---|---|---|---|---|
| `stat-depth-8`, µs | 386–410 | 388–406 | 273–334 | 314–354 |
| `append`, µs | 165–205 | 159–182 | 132–142 | 135–162 |
| `unlink`, µs | 844–1,150 | 809–912 | 778–800 | 777–882 |
| Build, ms | 1,230–1,490 | 1,170–1,320 | 739–840 | 705–822 |
| Import, ms | 1,600–1,910 | 1,650–1,780 | 1,020–1,070 | 949–1,190 |
| Render, ms | 596–947 | 763–858 | 509–593 | 557–656 |
| Git, ms | 706–880 | 827–885 | 684–759 | 675–764 |
| Git again, with the yield; medians of three, ms | 723–830 | 740–789 | | |
