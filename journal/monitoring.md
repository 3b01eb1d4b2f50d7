# Monitoring without slowing the call path

A hot server must answer 250,000 calls/s, and an administrator must see each host,
user and path behind them. All figures come from a shared 32-vCPU machine whose load
average was between 20 and 110.

## Counting

| Option | Why not, or the result |
|---|---|
| `CounterVec` and `HistogramVec` on the call path | Not built. Every CPU would write the same cache lines, after a hash of the labels |
| Counters in each connection | Not built. 4,000 connections make each update a cache miss, and a closed one must be folded into a total |
| Shards chosen by `runtime.procPin` | Not built. It needs a link to a runtime internal |
| Shards chosen through a `sync.Pool` of indexes | **Chosen.** 124 ns a call on one CPU and 113 ns on each of eight, both clock readings included; no allocation |

Gauges are computed at each scrape, by a walk over the sessions. With 4,000 sessions a scrape took
20 to 170 ms of wall time, and 563 ms once.

Alternate 5 s samples of a saturated server could not resolve the cost: throughput varied between
49,000 and 118,000 calls/s with the machine's load. CPU time per call without and with `nelfs top` was
78/79, 68/68, 64/66 and 62/74 µs. Profiles were more useful: `RecordCall` had 0.45% of the samples
and all clock readings 0.45%. With `nelfs top`, `RecordCall` had 1.4% and the tallies 1.2%.

## Cardinality

A mount with a series for each volume, operation and bucket would give 4,000 × 60 × 100 = 24 million
series. So a mount sums its volumes, and names one only while it is unavailable. Counters that are
zero are omitted, except for the errors that have alerts: `increase` misses the step with which a series appears.

Several mount processes with one configuration file compete for one port. Merging their counters in the
process that has it needs care when one exits, and is not built.

## Top

Requests carry a file ID and a relative path, not a whole path. The sample keys on that pair, and
translates each distinct ID at its end through `open_by_handle_at` and `/proc/self/fd`. A call only
appends to one of 64 buffers; one goroutine updates the maps. Without a watcher the cost is one atomic load.

## Trace

The first version probed a socket before it used it. The probe counted against its user's limit of
connections until the mount noticed its close, so a trace within the limit was sometimes refused.
Now the connection that finds the mount carries the request.

## Evict

Silence cannot tell a dead client from an idle one, which is heard only every 10 s, and a host without
power keeps its TCP connection. So the server sends a recall and waits 3 s for the answer. A forced eviction
also waits for the page lease, since writers stop waiting for a session's pages once it has ended.

## Verify

A run without an outage says nothing about promises 1 and 5, and one mount says nothing about promise 3.
Reporting those as passed would be a false assurance, so they are "untested". The tests break a loopback
FUSE file system in 13 ways, and require the matching check to fail each time.

## Not tested

No Grafana was available. The dashboard's queries run against Prometheus 2.42, and its layout has not been seen.
