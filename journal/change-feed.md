# The change feed, and the primary's side of caches

## Problem

With 4,000 mounts, a launch took 83 s instead of 2.8, waiting for one server whose link was full while four others were 82 to 93% idle (`farm.md`). Other servers must answer for that volume, and no promise may weaken. `docs/design/caches.md` describes the result.

## Options

| Option | Gain | Why not |
|---|---|---|
| Read replicas with invalidation | N times, from N copies | Each copy takes 33 TB and 44 hours. Mutations wait for the slowest. A replica's ctime is its own |
| Caches with recall leases | N times, and no added latency | Writers wait out a dead cache's lease, and a failover every lease. An edited group file applies late |
| Splitting the tree | Scales mutations too | One hot directory gains nothing, and `rename` begins to give `EXDEV` |
| A multiplexing proxy alone | 686,000 to 952,000 calls/s on 8 CPUs, in a prototype | Every byte still crosses the primary's link |
| **Caches that validate each batch** | In a prototype, 68,000 calls/s with one single-CPU cache and 821,000 with 12, at 0.4 to 1.1 µs of the primary's time each | Chosen. It adds a round trip |

The prototype also showed that the hold table had to be partitioned first: with opens of one file, it stopped at 1,625,000 calls/s on 11.2 cores, against 2,000,000 on 2.4.

## Where a change is announced

The plan was a `BeginChange` and `EndChange` in each mutation, with a table of pending keys. There are many such places: the commit pipeline, in-place writes and their undo, replays, the reaper, and three ways to take a file's pages. The pipeline was being rebuilt at the same time.

Every one of them already takes a lock, and a fill must exclude them anyway. So the lock table reports each grant of an exclusive or parent lock, and "pending" means "locked". No mutation has a hook, none can be forgotten, and a cache that attaches in the middle of a mutation needs no special case. `TestFeedHasEveryChange` fills a whole tree around each kind of call, and requires that what the feed left valid is unchanged.

The two locks of a create take 340 ns unobserved, 347 ns with an idle feed, and 397 ns with a subscriber (`BenchmarkCreateLocks`, medians of three). A whole create takes 280 µs of CPU time or more.

The price is that a mutation which fails, or changes nothing, still invalidates. That matters for one call: under the library, `mkdir -p` reaches the server for each ancestor, and would make every path below them uncacheable. A `mkdir` of an existing name now fails under shared locks. It was found by reading, and no job was measured with and without it.

Only atime updates needed hooks, since they happen under shared locks. A copy's and a comparison's `readlink` are among them.

**Not built:** appending only the keys that some cache has filled. A filter of those could never forget a key, and the measurements below leave nothing to gain.

## Cancelling a call

The plan was to keep each session's latest grants by tag. Any bound on their number or age makes a late cancellation leak a hold, and 10 s of them would take about 300 MB at 2,000,000 calls/s. Slots make it exact without a timer: a mount reuses a slot only once it has the reply or the answer to its cancellation, so the primary needs one record for each.

## Data versions

The parts of a large read come from different caches, and the mount compares their data versions. A version stored with the data would not do, since it is a counter that 1 in 16,384 files share: at 5,000 mutations/s, two caches would disagree within seconds. Deriving it from the ctime would have changed reads without caches too. So each validation returns the current version, read before the feed.

## Validation belongs on the event loops

Wrong guess: that one goroutine for each link is enough, since there are few links. A busy loop never yields, so Go's poller runs only from the runtime's monitor, every 10 ms. A volume turns hot exactly when its primary is that busy.

`TestValidationLatency`, on a shared machine, one run each: the server had one CPU, which 200 mounts saturated, while 16 caches tried to validate once a millisecond.

| Direct load | Goroutine: p50, p99 | Event loop: p50, p99 |
|---|---|---|
| stat | 16 ms, 35 ms | 0.35 ms, 3.9 ms |
| The render mix | 11 ms, 44 ms | 0.67 ms, 13 ms |
| Mutations | 0.57 ms, 331 ms | 0.64 ms, 208 ms |

The last row remains: a loop that has started goroutines yields to all of them. A direct `stat` waits just as long.

## Data in flight

In a run with 4,000 mounts, data from the primary filled its host's one queue, and each cache's validations fell to between 10 and 60 a second. The causes of that data were in the mount and the cache, but any burst of fills does the same.

A window with acknowledgements from the caches would need a new message, and a paused cache would keep its share of it. The send buffer bounds exactly the bytes that are in the network. `rpc.SendLimiter` sizes it from TCP's round trip.

Twelve connections sent without pause through a bridge with a token bucket and a queue of 1 s, beside one that pinged. One run each, on a shared machine; the throughput was the bucket's in every case.

| Median ping | 4,800 Mbit/s: unlimited | Limited | 1,000 Mbit/s: unlimited | Limited |
|---|--:|--:|--:|--:|
| CUBIC | 67 ms | 3.2 ms | 129 ms | 13 ms |
| BBR | 5.3 ms | 3.3 ms | 7.7 ms | 13 ms |

The 13 ms are the floor of 2 MiB for all links together. Without a floor, the limiter would yield to any other traffic that fills the queue, such as a catch-up, and fills would starve. Under BBR on a slow link, that floor is worse than no limiter.

## Foreign changes

fanotify reports every directory on the file system. An event in one that has since been removed cannot be placed, and used to count as a change of the export. For caches it now invalidates only that inode. If the directory was inside the export, the event of its parent empties the caches.

Events used to name only the directory. So `cp -al` of an export, and any write through such a link, changed files unnoticed. They now name the file too, whose inode is invalidated wherever the event occurs.

Wrong guess: that such a directory always gives `ESTALE`. ext4 gives `ENOMEM` while a create is reusing its number, which happened 770 times in 20,000 temporary directories.

## When a volume is hot

The thresholds are reasoned, not tuned. One mount in a loop makes 30,000 calls/s and would only lose by a further round trip, so several must be reading. The server does not know its link's speed, so many mounts make a volume hot at a load that 1 Gbit/s still carries. Leaving that state late costs only latency, while leaving it early sends a whole farm back to one server. At first only the load kept a volume hot, so one `find` after a farm's launch would have paid the round trip for ever.

## Measurements

Unless stated, these are from an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18, over loopback TLS: medians of three runs, with ranges. Two of the three runs lost 18 CPU-seconds of 420 to the host.

### Validations

`go test -v ./test/scale -full -run TestValidationRate -server-cpus 4`. Sixteen simulated caches each keep one validation in flight, for random ones of 4,000 mounts. Each mount releases its holds every 200 ms, on its own connection.

| Million calls/s on 4 CPUs, at 621a7ec | Batches of 32 | Batches of 128 |
|---|--:|--:|
| No holds | 1.67 (1.53–1.68) | 3.13 (2.98–3.32) |
| 15% opens of 10,000 files | 1.21 (0.94–1.22) | 1.97 (1.84–2.38) |
| Only opens, of one file | 0.79 (0.76–0.94) | 1.49 (1.30–1.76) |
| Only opens, of 10,000 files | 0.73 (0.61–0.80) | 1.13 (0.99–1.52) |

A validation costs about 33 µs, and batches grow by themselves when the primary is the limit. A call cost another 0.85 µs even without holds, most of it in cache misses on its connection's slots and account, which every CPU writes. Calls without holds now touch neither. That has not been measured on the idle machine. One run on a shared one, with 2 CPUs and 2,000 mounts in batches of 128, gave 4.5 million calls/s without holds, 2.2 with 15% opens, and 1.4 with only opens of one file. With batches of 8 on one CPU, a validation took 11 µs, of which the send was a third.

**One validation in flight measured the round trip.** A real cache has up to four, and the primary then reads and answers several with one system call each. With `-clients 2000 -duration 600ms`, at 74f1d0de, while the host withheld 31 to 93 vCPU-seconds of each run:

| Million calls/s on 4 CPUs | Batches of 32, one in flight | Of 32, four in flight | Of 128, one in flight |
|---|--:|--:|--:|
| No holds | 1.28 (1.13–2.14) | 4.01 (3.01–4.54) | 5.68 (4.62–6.09) |
| 15% opens of 10,000 files | 1.28 (1.25–1.68) | 2.52 (2.08–4.00) | 3.05 (2.96–3.41) |
| Only opens, of one file | 1.25 (1.07–1.36) | 2.16 (1.96–4.46) | 2.69 (2.22–3.41) |

The product did not change for that. With one in flight, each validation of 32 calls has its own receive, send and wake-up, and takes 55 to 110 µs with its share of the releases.

### Mutations

`TestMutationRateWithCaches`, with 8 CPUs for the server, at 621a7ec; six measurements each.

| Mutations/s | Alone | Beside 500,000 validated calls/s |
|---|--:|--:|
| 1 caller | 1,390 (740–1,420) | 810 (530–990) |
| 64 callers | 16,600 (13,000–20,200) | 13,000 (12,100–14,600) |

That is 22 to 42% slower, against a target of 10%. But it compares an idle server with a busy one. To separate the two, the test now also runs beside caches that only follow the feed, and beside 16,000 direct stats a second, which is as many requests as the validations. In one run on four shared CPUs:

| Mutations/s | Alone | Quiet caches | 500,000 validated calls/s | 16,000 direct stats/s |
|---|--:|--:|--:|--:|
| 1 caller | 1,202 | 1,229 | 700 | 766 |
| 64 callers | 13,939 | 13,332 | 9,355 | 10,308 |

So the feed costs little, and any 16,000 requests a second cost about the same.

### Why mutations are slower

That test measured each condition once, in a fixed order, and its generator shared the machine. It now alternates the conditions in rounds, reads the server's own times, and has a **control**: the same caches validate at a second primary, on other CPUs.
`-run TestMutationRateWithCaches -server-cpus 8 -clients 1000 -duration 350ms -rounds 6`, three runs of each version, alternately. Cells are the median of the runs, with their range, as a ratio to the same round's rate alone.

| | Alone | Control | Quiet caches | 500,000 validated calls/s | The same ÷ control |
|---|--:|--:|--:|--:|--:|
| 1 caller, before | 1,340/s | 0.84 (0.77–0.90) | 0.92 (0.87–0.99) | 0.64 (0.60–0.69) | 0.77 (0.76–0.78) |
| 1 caller, now | 1,340/s | 0.86 (0.83–0.87) | 0.98 (0.93–1.00) | 0.68 (0.67–0.70) | 0.79 (0.77–0.84) |
| Its time in the server; of that in the flush, µs | 606; 387 | 681; 456 | 629; 402 | 861; 544 | |
| The server's CPUs | 0.7 | 0.6 | 0.8 | 2.4 | |
| 64 callers, before | 18,400/s | 0.96 (0.92–0.96) | 0.96 (0.92–1.01) | 0.83 (0.78–0.86) | 0.86 (0.85–0.90) |
| 64 callers, now | 18,700/s | 0.92 (0.90–0.94) | 0.99 (0.97–0.99) | 0.80 (0.80–0.82) | 0.89 (0.85–0.89) |
| The server's CPUs | 5.8 | 5.8 | 5.9 | 6.2 | |

| Suspect | Finding |
|---|---|
| The feed, and locks that it shares with validations | 1 to 2%: quiet caches get every change |
| The test | 14 of one caller's 32 points, and 8 of the 20 for 64 callers. The control slows even the flush by 70 µs, although it never reaches this server |
| The event loop | Any other socket's batch ended the polling for a serial client. The loop now polls until a deadline. One caller gained 4 to 6 points, at the edge of the ranges, and 64 callers nothing |
| Competition for CPUs | The rest for 64 callers. Validations and releases take 1.7 CPUs by themselves, and the mutations 5.8 of the 8, without the threads of the journal and the loop device |
| Not separated | The rest for one caller: 90 µs in the flush and 90 µs beside it, on CPUs that are 70% idle. The loop's successor and shared cores are the candidates; neither was traced |

**So caches by themselves cost 11% with 64 callers and 21% with one, against a target of 10%.** The primary's profile has no large part to remove: sends take 27%, the checks with their holds 21%, and reads 9%.

**Not built: fewer validations.** A cache could wait 500 µs between validations while the volume has mutations. In the render mix that adds 250 µs to 99 calls, and saves 100 µs of one.

With `--disk directory`, other processes' events elsewhere on the file system made validations spin for the watch's lock, which was 10% of all nelfs processes' time in a local farm. An export with its own file system has none.

## Not verified

No kernel here has SELinux. Its status page was replaced by a file in the test. None can fold case either.
