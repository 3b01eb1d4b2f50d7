# The mount's side of caches

## The problem

A mount must spread its reads over the caches, leave a dead one within 100 ms, and do neither harm nor extra work when every link is full. The last two
conflict: with 4,000 mounts a round trip is 1.5 ms when idle and seconds in a launch, so a slow call looks like a dead cache. One server already collapsed
in that launch ([faults-4](bugs/faults-4.md)). [caches.md](../docs/design/caches.md#the-mount) describes the result.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| Messages | Plain `Request` and `Reply`, with an attachment number | A wrapper would need its own paths through the event loops and the pooled buffers |
| Negotiation | Feature bits in the last reassertion | A new field in `Hello` or `Welcome` is refused by 06d6d31, whose decoder takes no trailing bytes |
| Lost holds | A slot and a tag for each call; the primary keeps one grant for each slot | "The latest grants" of a session need a bound that a paused cache can exceed. Replacing the main connection drops every mapped page |
| Heartbeats | The mount asks, only for a slow call | Pushed ones are 400,000 frames/s for 4,000 waiting mounts at 10 ms, exactly when links are full |
| A slow call | Stays, unless its heartbeat is unanswered | The first design sent it to the primary after 50 ms, which in a launch is every call |
| A late reply | Discarded only if its own file was recalled meanwhile | The first design discarded every reply after 1 s. Below, the slowest 1% take 2 to 6 s |
| Pages outside the lease | The data is kept, and an empty read confirms it | Reading from the primary instead moves data to it just when it is slow |
| Small hot files | The cache marks them, and mounts read them from their own two caches | One owner for each chunk puts 10 MiB of libraries on a few links, one after the other. Spreading whenever a link is slow would defeat the owners for a large working set |
| Hedges | Metadata only, 5%, [until a heartbeat is overdue](#a-paused-cache-under-congestion) | A hedged read doubles its bytes, and makes a second cache fetch the chunk |

The options that lost were not built, so they have no figures.

## Slow links on one machine

`NELFS_TEST_CACHES=hot scripts/with-slow-links RATE 5 bin/nelfs --mounts N --library-mib M --job-size 1 --phases launch --replicas 1 --disk directory --caches auto`:
one primary and four caches, each behind its own `tc tbf` link, with BBR and real mounts. One run each, on four CPUs of a busy machine; the links decide the time.
The limits are the benchmark's. "All" counts the primary's link too, which carries no data, so 1.25 is the best ratio. Every result was right.

| Link, queue | Mounts × MiB | Last worker | Limit: one link; all | Ratio to all | MiB read | Calls sent again after a timeout |
|---|---|--:|--:|--:|--:|--:|
| 100 Mbit/s, 100 ms | 32 × 10 | 9.4 s | 29; 5.8 | 1.63 | 10.2 | not counted |
| 16 Mbit/s, 100 ms | 32 × 10 | 51 s | 201; 40 | 1.29 | 10.2 | not counted |
| 16 Mbit/s, 5 ms | 64 × 3 | 31 s | 121; 23 | 1.36 | 3.15 | 97 of 15,512 |
| 16 Mbit/s, 2 s | 64 × 3 | 33 s | 130; 23 | 1.45 | 3.15 | 51 of 12,245 |
| 4 Mbit/s, 100 ms | 96 × 1 | 72 s | 376; 55 | 1.31 | 1.15 | 124 of 22,725 |
| 16 Mbit/s, one cache paused for 10 s | 64 × 3 | 35 s | 131; 23 | 1.53 | 3.15 | 107 of 18,607 |
| After the next section: 16 Mbit/s, 100 ms | 32 × 10 | 53 s | 201; 40 | 1.35 | 10.2 | 42 of 10,932 |
| The same: 16 Mbit/s, 5 ms | 64 × 3 | 33 s | 121; 23 | 1.41 | 3.15 | 102 of 21,914 |

In the three runs whose logs were checked for it, mounts dropped their pages only when the servers stopped at the end. Half of the mounts' CPU time
was package `deadline`'s scan of `/proc`, which any call of over a second started.

**The first two runs gained nothing.** Every ordinary page read has `FlagComplete`, which first the mount and then the cache took for a claim of pages.
Tests with requests that were written by hand, on both sides, had passed.

## 4,000 mounts collapsed all the same

The first full-size run, with 12 caches and 10 MiB of libraries, left 3,993 workers unfinished after 180 s. Its counters and the code show three causes.

1. **The trigger.** That build's caches still forwarded every read with `FlagComplete`. Without that they would have forwarded each mount's first: a cache cannot
   grant pages before the primary has logged that the session has some. Even that is 128 KiB to 1 MiB for each of 4,000 mounts, so an empty read now comes first.
2. **The feedback.** Validations queued behind that data, while some of the mounts' own pings got through. That is the sign of a cache that is cut off from the primary,
   so mounts detached, and sent their reads to the primary. A limit of 10 s for any call did the same. The primary's link then stayed full.
   Now a stall must exceed twice the recent round trips, only one cache can be cut off, reads wait while two are suspect, and the limit does not run during a stall.
3. **Control requests.** A heartbeat every 20 ms for each slow call, each followed by a ping of the primary, and a request for each batch of cancellations,
   made 23,000 requests/s at the primary. Heartbeats now double their interval, and cancellations travel with releases.

The wrong guess was that a mount's own ping measures what a cache's validation should take. Under congestion one connection's delay says little about another's.
These changes were made together, so their separate shares are not known. `TestSlowValidationsSendNoDataToThePrimary` scripts the second.

The next full-size run, at 1b97c193, had no collapse, and every result was right. One run each, on machines whose hypervisors took up to 60% of a server:

| Launch, 4,000 mounts, 12 caches | 50% | 90% | Last | Limit, all links |
|---|--:|--:|--:|--:|
| 10 MiB of libraries | 24.6 s | 30.8 s | 43.6 s | 17.6 s |
| 50 MiB | 36.5 s | 43.1 s | 91 s | 35 s |

With a cache killed at the peak no call failed, and the slowest round trip took 537 ms, against 663 without the kill.

## Caches of unequal speed

In that run the caches differed by a factor of two to three. `TestSlowCachesMakeNoTail` models that on a simulated clock: 150 mounts with serial calls, and 12 caches,
four of them two to four times as slow. Times are over the limit of all caches together, as the range of three runs, or of eight in the last row.

| Choice among the mount's caches | 90% | Last |
|---|--:|--:|
| Two, by the inverse of the round trip | 1.11–1.33 | 1.35–1.68 |
| Two, by its cube | 1.05–1.14 | 1.15–1.29 |
| **Four while slow, by the cube** | 1.00–1.01 | 1.02–1.07 |

The inverse gives each cache an equal share of the mount's *time*, which I had taken for balance. The change was made after the full-size runs above.

## Runs of calls

With 4,000 mounts a cache received 1.74 packets for each call, and sent 1.15. Its link was full, and its CPUs were 13% busy. A mount chose among four caches for each call, and calls took 20 ms, so
the next request on a link usually came after TCP's 40 ms, and most replies got an acknowledgement of their own. A mount now takes its caches in turn, for a run of calls each.

| Longest run | `TestSlowCachesMakeNoTail`: the last, in 30 runs | Packets for each call at a cache: in; out |
|--:|--:|--:|
| 1 (a random choice) | 1.02–1.07 | 1.82; 1.19 and 1.81; 1.17 |
| 16 | 1.06–1.13 | |
| **24** | 1.07–1.15 | 1.30; 1.16 and 1.29; 1.15 |
| 32 | 1.07–1.19 | |

The packets are from launches of 1,792 mounts through five caches, alternately. The median worker took 23.9 and 25.3 s before, and 25.7 and 18.6 s after, while hypervisors took 12, 16, 23 and 7% of those
caches in the same order. So the packets fell by 18%, and the times are too noisy to show it. The same change moved hedges to the link's timer, and took the `getsockopt` out of its checks; those two
were 5% of a mount's CPU time, and their gain was not measured.

## A second failed cache

Two caches that were cut off together cost 2 to 3 s, since a second timeout is far more often congestion. On the simulated clock, with four caches:

| Option | Slowest read | `TestSlowValidationsSendNoDataToThePrimary`, which allows 40 timeouts |
|---|--:|---|
| Allow two prompt timeouts while a third cache is attached | 71 to 88 ms, with six caches and concurrent reads only | Fails, with up to 46 |
| **A prompt answer of another cache confirms the first failure; one hedge seeks it** | 71 to 141 ms | Passes |

The 141 ms are a call that meets both caches, one after the other.

## A paused cache under congestion

With 4,000 mounts at 210,000 calls/s, a call took 17 ms at the median and 50 at the 99th percentile. No call failed when a cache was paused or cut off, but the slowest took 746 and 855 ms, against 120 to 640 in a second without a fault.
The timeout is twice the longest recent delay of any link, and a link whose usual round trip exceeds 50 ms has no hedges.

| Option | |
|---|---|
| A shorter timeout | Not built. It moves every call, without a bound, which caused the collapse above |
| Hedge every call after the usual round trip, reads too | Not built. A read that waits for a fill would make a second cache fetch its chunk |
| **Hedge once a heartbeat is overdue by two round trips, and avoid that cache** | A slow fill never delays a heartbeat, and the credit bounds calls and bytes to 5% |

In `TestPausedCacheDelaysCallsBrieflyUnderCongestion`, with round trips of 16 ms and a timeout of 400 ms or more, a read of 128 KiB now gains under 100 ms, and later calls nothing. A read above 288 KiB costs more credit than a mount can save, and still waits for the timeout.

## What routing costs

In the launch and the compile of 4,000 mounts, `Router.Start` and the acceptance of a reply each took 3.3% of a mount's CPU time, and its TLS handshakes with caches 1.1%. Page faults on new heap memory took 12% of it, so the router now reuses its
copies of requests: it allocates 232 bytes for a call instead of 616, of about 2,000 in package `client` and below. The gain in time was not measured.

## Costs and limits

- Caches that fail at once delay calls by 1 to 4 s if no other is attached and prompt. With the rule above alone, two that were cut off from a healthy primary blocked every call for 30 s, which a tester found.
  So reads may go to the primary while four pings in a row show it to be idle. That limits itself: the reads that slow it down end it.
- A cache that dies while a call has already waited long is noticed after as long again, at most 2 s.
- Until a mount is attached, its calls go to the primary, within the read window. That follows each advertisement and each failover.
- The primary takes no share of the reads. With one cache, a hot volume gains only the primary's relief.
- A mount has one connection to each cache, so one core decrypts all that it reads from there.
