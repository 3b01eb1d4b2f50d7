# The cache server

With 4,000 mounts a launch took 83 s instead of 2.8, behind one server's link, while four others were over 80% idle. So every
server now answers the reads of other servers' hot volumes, and validates each batch of replies with the primary.
[docs/design/caches.md](../docs/design/caches.md) has the design. This entry has the decisions inside the cache itself.

## What was known

A prototype with one pinned CPU for each server reached 68,000 `stat` calls/s on one cache, 260,000 on four and 821,000 on
twelve, against 87,000 on the primary alone (Xeon guest, 4,000 clients, 20,000 files at depth 8, Zipf). So a cached call costs
more than a direct one: caches add machines, not efficiency. None of 14.9 million replies was stale, and each of three injected
shortcuts gave about 200 stale replies in 92,000.

Rejected before that: read replicas (a copy of 33 TB each, and their own ctimes), caches with leases (writers wait for a dead
cache), and a proxy alone (every byte still crosses the primary's link).

## Decisions

### Permissions: one lookup through flat proxy inodes

| Option | Cost for each call | |
|---|--:|---|
| Set the thread's IDs, and `faccessat2` on each class | 13.0 µs for the whole call | prototype |
| One `openat2` of nested proxies, under an io_uring personality | 9.2 µs for the whole call | prototype; it needs an inode for each *sequence* of classes |
| **One `openat2` of `a/../b/../c`, under a personality** | 1.1 µs for three directories, 1.3 with an open | one inode for each class |
| The same path with `faccessat2`, after setting the IDs | 6.3 µs | kept for `X_OK`, and without io_uring |

The last two are `BenchmarkOpenThroughThreeClasses` on a busy machine. Ending the path in `file/.` would prove the searches by
`ENOTDIR` and spare the `close`, but `RESOLVE_CACHED` gives `EAGAIN` there (from reading `link_path_walk`; not tried).

A miss checks the searches so far before it requests a fill. The first version did not, so a user could make the cache read a
directory that they may not search, and could tell from the delay which names others had used there.

### The store

- **A chained hash table with atomic pointers.** A `stat` at depth 8 makes 18 lookups. With sharded reader locks, each would
  write a shared cache line, and the top directories' lines would be those of every call.
- **A fill that arrives after its invalidation** is recognized by 16,384 positions, indexed by the key's hash. Cancelling fills
  by key does not suffice, since the fill of a path learns its inodes only from the response. A collision costs one forward.
- **Data is keyed by page version, not by its inode's entry.** Otherwise the expiry of an inode, once a minute, would make the
  cache fetch its whole working set again. A block whose version differs from its inode's discards that inode.
- **Data is in 4 KiB pages outside the heap**, which need not be adjacent. Size classes would strand memory when the mix of
  file sizes changes. The price is one copy for each reply.
- **Fills have no timeout.** The first design forwarded after 5 ms. That sends a herd to the primary just when its disk is slow.

### Validations in flight

The first version had one in flight, and no minimum interval. In the farm job with 4,000 mounts and 11 caches, each cache then
answered 17,000 calls/s over a link that carries 30,000, with 70% of its CPU time idle. It sent 160 validations/s of 120 calls.
A call spent 12 ms in the cache, although a bare round trip took 1.2: each validation queued behind the previous batch's replies.

Now up to four are in flight, a quarter of the round trip apart. Without a queue that is still one at a time. Each response
repeats the changes that the earlier ones have; the primary could omit those, if mutations ever make that matter.

`scripts/with-slow-links 10mbit 3 ... --mounts 48 --library-mib 0 --job-size 20 --phases launch` shows no gain: 7.3 s with one
and 8.0 s with four, in one run each, on a busy machine. There both versions fill the caches' links, which limit bytes and not packets.

The prototype's fixed interval of 250 µs added 45 to 110 µs to the median, and cut the validations to a fifth. It is not used: a
busy primary answers later, which has the same effect only when it is needed.

### The first reads of a file

On a `relatime` export the first read after a change, and one each day, must reach the primary. The first version forwarded every
read until the cache had learned of the new atime. That invalidation and one refused fill then made the key contended, so all reads
were forwarded for a further second. In a launch of newly published software, that is every mount's copy of every library. The farm
job hides it, since one worker runs alone first. Now one large read leads, and the others wait for it: 1 forward of 20 in
`TestOnlyOneLargeReadUpdatesTheAccessTime`. The wait has a timeout, since the leader may be recalling pages from a follower's mount.

### A failed link empties the cache

A restart and a failover both end the links. The cache then drops the volume, and the next attachment searches for the primary.
Keeping the entries would need a proof that the new primary has the same ctimes, which it has not. Only the link for data is
replaced in place, since it passes TLS's key limit of 100 GiB within minutes.

### Symlinks

A path through a symlink took two round trips, and farms reach nearly everything through `current` or `latest`.

| Option | |
|---|---|
| The mount guesses the target from earlier calls, and sends both at once | Still two calls. The second can be executed before the first, and then shows a state from before the link was replaced |
| The server resolves the whole path | The mount must apply its own `protected_symlinks`, mounts and root, and its kernel needs each component |
| **The server makes the mount's next call, and joins the replies** | The mount splits the reply, and handles each segment as before |

A reply names holds on one file only, so a followed symlink gets none. If it is replaced and the mount has also discarded its
plan, the kernel's `READLINK` gives `ESTALE`, and the kernel walks again. A mount asks for this only where it knows the path
exactly: after a wrong guess, an `O_PATH` descriptor could be left on a symlink without a hold.

### The server's own volumes

Each mount's large replies have a goroutine. With 64 mounts reading from a cache that has one CPU, a ping of that server's own
volume waited behind all of them: 21.8 ms at the median (20.2 to 22.5). Now only one sender for each loop is in the run queue, and
the ping takes 2.6 ms (2.6 to 2.9), at 1,369 MiB/s instead of 1,410. Holding the token during the write would let a slow mount stop
all others, so a sender has it only while it queues for a CPU. The effect of `SO_PRIORITY` on the replies is not measured.

### Fills at the primary

Every cache filled every name for itself, and again once a minute. With a million files in use and 16 caches, that is 270,000 fills/s. Sixteen cold caches on 20,000 files
stayed at 71,000 to 247,000 `stat` calls/s, where four gave 150,000 ([farm.md](farm.md#capacity-against-the-number-of-caches)).

| Option | |
|---|---|
| Route metadata by directory | Not built. A hot directory gets one cache, and a mount changes its cache with each directory, which costs [packets](cache-routing.md#runs-of-calls) |
| Longer lifetimes | Not built. It would lengthen the documented lag of 60 s |
| Renew inodes in each validation | Not built. It is still one `stat` for each cache |
| **The primary rechecks repeatedly filled inodes** | One `stat` in 30 s for all caches, and one fill for each in 10 minutes instead of ten. Counted, not measured: no benchmark runs that long |
| **The primary gives one cache's fill to the others** | The fill's system calls, goroutine and packet are paid once. With 16 caches, real fills were 18% of the primary's time in nelfs, and validations 20% |

**Shared fills showed no gain on one machine.** `BenchmarkSessions` with the read-only mix on cold caches, and a primary of one CPU, ran 5fbfe53d and 14abdd90 alternately, three times each. Four caches gave 52,000 (52–60) calls/s before
and 56,000 (48–71) after; eight gave 49,000 (38–52) and 44,000 (36–46); none gave 28,000 (27–32) and 25,000 (23–27). The primary was full in all of them, and no profile was taken. So the gain rests on the profile with 16 caches alone, which has no baseline.

A shared fill needs no validation of its own: it is valid by the rule that a cache uses, so the feed only had to remember the latest position of each key's hash.

### A share for the primary

With one cache, a hot volume gains only the primary's relief. ea7e8dfa left every third mount with the primary, or every fourth with two caches, and 196d9cf5 removed that. One run each, with 640 sessions that
kept 5,120 calls in flight, beside 16 mutators, on servers with 4 CPUs:

| | `stat`/s | The primary executes | Mutations/s: without that load | Beside it |
|---|--:|--:|--:|--:|
| No cache | 79,000 | 99% | 3,240 | 217 |
| One cache, and a share | 116,000 | 42% | 2,450 | 237 |
| One cache | 105,000 | 40% | 3,990 | 1,815 |
| Two caches | 99,000 | 1% | 4,690 | 3,870 |

So a share adds little, and the primary's mutations fall to a tenth. Unexpectedly, the primary executed 40% without a share too. Mounts go there when their only cache times out or
has not attached them, and which of those it was is not known. The share for two caches took no effect in that run, so it has no row.

## Measurements

An idle 32-vCPU EPYC guest, Linux 6.18, loopback TLS. The primary and each cache have one CPU, and the volume gets hot by itself.
Medians of three runs, with their ranges. The rows for 0 and 2 caches are from just before large replies took turns.

```sh
go test ./test/caches -run XXX -bench Sessions -benchtime 1x -caches 0,1,2,4,8 -sessions 500 -mixes readonly,stat,bulk -duration 2s -warm-up 2s
```

| Caches | `stat`, thousand/s | Read-only mix, cold | Reads of 1 MiB, MiB/s | µs for each `stat`: cache | primary |
|--:|--:|--:|--:|--:|--:|
| 0 | 39 (37–42) | 32 (28–33) | 1,360 (1,199–1,403) | | 25 |
| 1 | 44 (39–50) | 39 (38–40) | 1,369 (1,297–1,404) | 22 | 5.2 |
| 2 | 68 (66–69) | 60 (59–63) | 2,699 (2,696–3,062) | 29 | 7.1 |
| 4 | 136 (108–136) | 83 (66–85) | 4,988 (4,547–5,043) | 29 | 6.4 |
| 8 | 118 (107–129) | 59 (57–61) | 7,565 (7,563–7,593) | 52 | 8.4 |

Four caches give 3.5 times one server's `stat` rate, and 3.7 times its bytes. The mix ran first, on empty caches, and reached 2.6 times.
From four caches on, the primary's one CPU is the limit. In a profile of the mix, fills took 40% of it and validations 20%.
Every cache fills every name for itself, and these files were new, so their inodes expired after 10 s. Absent names expired too
then; they now last an hour. The hit itself takes 1 to 4 µs (`BenchmarkHit`), and the rest of the cache's time is sockets and TLS.

With 54 real mounts (`-bench Mounts -mounts 54 -threads 6`, at an earlier commit), the mounts' CPUs are the limit for metadata:

| Caches | `stat`/s | Reads of 1 MiB, MiB/s |
|--:|--:|--:|
| 0 | 28,300 (23,400–33,700) | 1,160 (1,059–1,164) |
| 1 | 29,800 (27,500–32,800) | 1,297 (1,258–1,330) |
| 2 | 27,700 (26,700–29,300) | 2,451 (2,232–2,475) |
| 4 | 29,800 (28,300–31,600) | 3,999 (3,915–4,091) |

In the farm job with 4,000 mounts and 12 caches, after validations could overlap, the caches whose CPUs were not stolen answered
about 22,000 calls/s each, in batches of 40, and a call spent 7 ms in the cache. All links at once carried 25,000 bare requests/s each.
Its machines were noisier than those of the run with one validation in flight, so the two are not a clean comparison.

### Real mounts through the library

`go test ./test/caches -tags libc -exec "nelfs run --" -run XXX -bench Mounts -benchtime 1x -caches 0,4 -mounts 40 -threads 8 -duration 1500ms -warm-up 5s`, at c25c1c94, three runs each, alternately.
**The host withheld 240 to 480 vCPU-seconds from each run with caches, and 31 to 93 from each without**, in 65 s. So these understate the caches.

| | One server | Four caches | Times | CPU time of the mounts and callers for each operation |
|---|--:|--:|--:|--:|
| `stat`/s | 27,400 (23,200–42,200) | 37,500 (21,700–42,000) | 1.4 | 290–480 µs |
| The mix, operations/s | 17,400 (14,100–31,300) | 15,600 (12,300–21,900) | 0.9 | 370–950 µs |
| Reads of 1 MiB, MiB/s | 866 (718–1,160) | 2,041 (1,387–2,856) | 2.4 | 2.4–4.5 ms |

No cache was saturated by metadata: the four used 1.8 to 2.7 CPUs together. At 290 µs for each `stat`, the 27 CPUs of the mounts cannot exceed 93,000 a second, which is 2.2 times the best run of one server.
`BenchmarkSessions` suffered more in the same runs: 13,000 to 55,000 `stat` calls/s with four caches, and 25,000 to 35,000 without, while its generator took 220 to 920 µs for each call. The primary executed 1.3 to 1.6% of the render mix.

On a quiet host, 88b715d2 gave these in three runs with `-warm-up 4s`. c25c1c94 alternated with it, and had the same medians within 10%.

| | One server | Four caches | Times | A server's CPU time for each, µs; a cache's |
|---|--:|--:|--:|--:|
| `stat`/s | 47,800 (45,900–50,900) | 34,700 (33,700–35,400) | **0.73** | 21; 96 |
| Reads of 1 MiB, MiB/s | 1,137 (1,051–1,154) | 3,939 (3,858–3,942) | 3.5 | 869; 1,011 |

**So on one machine, caches slow a flood of `stat` down.** The mounts and their callers then take 745 µs of CPU time for each, against 247, which fills their 27 CPUs, and the caches are 83% busy. Why a call costs each side three to five times as much was not traced.
One guess is that the single server is saturated, and so answers large batches, while each cache wakes up for few calls. The other is that eight threads of a mount hand each cache's one link to each other.

`-bench Sessions -caches 4 -sessions 300 -mixes render -rates 40000,80000` ran beside those. At 40,000 calls/s the four caches of one CPU were 77% busy; a call took 1.8 ms (1.7–2.9), and **the p99 was 25 ms** (23–62), mutations included.
They saturated at 72,000 to 76,000 calls/s. So the studio's p99 of 2 ms is not shown; no run had caches with CPUs to spare. The primary executed 1.3 to 1.6% at the lower rate, and 2.7 to 3.0% at the higher.

### Where a cache's time goes

A cache in the launch and the compile of 4,000 mounts used 17% of its CPUs. Sends took 20% of that, waits for events 14%, the kernel's permission check 11%, receives 9%, and the walk through its entries 4%. Nothing there was cut, since its link was the limit.
For reads of 1 MiB, a cache and a primary take the same time, 1.03 and 1.06 ms on one CPU of a busy machine, and a quarter of it is AES.

## Wrong guesses

- Every ordinary page fault has `FlagComplete`. The mount did not route those to caches, and the cache then forwarded them as an
  unknown flag. No comparison of replies could find that, since forwarding is always right. Tests now assert hits.
- The primary's own replies have stale atimes for inner directories. The comparison of replies ignores those.
- Real mounts on one machine cannot show how metadata scales: 27 CPUs of mounts make fewer calls than one cache answers.

## Limits

- Each cache still makes one request for each name that it lacks, and one for each recently written file every 10 s.
- A large reply is copied once more than on the primary.
