# The pause storm

4,000 clients have 64 calls in flight each, and the server stops for 10 s. A call
times out after 25 s, so a server that cannot drain about 310,000 calls in 15 s
turns a pause into errors. The target is normal latency within 5 s.
docs/reference/performance.md has the current figures.

"Idle" figures come from an otherwise idle 32-vCPU virtual machine on a shared
host, and "busy" ones from the same type at a load average of 100 or more.

## The test

- The storm is a closed loop, which runs before the pause, so that mutations are
  executing when it comes. An open loop of 4,200 calls/s runs throughout, and
  dates the recovery: the first second whose p50 and p99 are within twice normal.
- Each mutation is one step of a cycle in which no step is idempotent. A test of
  the generator executes each step twice, and drops it, and sees both detected.
- Creating 256,000 goroutines takes seconds, during which the first ones complete
  a million calls. The oldest calls have therefore waited before the pause.

## What limited the drain, in order

| Step | Build mix, calls/s | Drain |
|---|---|---|
| An fsync for each mutation, busy | 17,000 | 15.9 s with connections kept; **calls timed out** after a reset and after a restart |
| The same, idle | 34,200, 37,100, 36,500 | 10.9 s kept, 10.5 s restarted |
| + one HMAC state for each connection | 33,400, 35,100, 35,900 | |
| + batches of small reads | 44,100, 44,900, 48,200 | |
| + a 64 MiB heap ballast | 33,200, 46,000, 45,900 | 11.5 s kept, 9.5 s restarted |
| 48 read tokens instead of 256 (rejected) | 41,500, 35,400, 40,600 | |
| Redo, the directory cache, and no convoy on the marks | | 4.4 s reset |

- **Wrong guess: the read path.** The profile was flat, at 310 µs for each call,
  so we batched reads. That gained 28% in the mix and halved the clients' CPU
  time, but hardly moved the drain: a connection's reader waits for a mutation
  token, and a tenth of the calls are mutations. 45% of a mutation's CPU time was
  hundreds of threads waking in `jbd2_log_wait_commit`.
- **The HMAC state** gained no throughput, and 3 to 11% of the CPU time. A
  `sync.Pool` for each of 4,000 connections is emptied by the collector faster
  than it is reused.
- **The ballast** gains nothing with 4,000 connections, whose heap is large
  anyway. It is for a server with a few.
- **Redo alone did not fix it.** Goroutine dumps showed 400 of 512 mutations
  waiting for the marks' RWMutex, whose holder waited for the log's mutex. Go's
  RWMutex never spins and alternates readers and writers, so each handover cost
  a thread wake-up. Changing the marks under the log's mutex took 4,000 callers
  from 20,500 to 32,300 mutations/s (one idle run each). The next dump showed the
  same on the set of orphans, which is now a `sync.Map`; that change was not
  measured alone.
- **Batching needs its own queue.** Taking the frames that are already buffered
  cannot work, because `tls.Conn.Read` returns one record, and so one request.

## Memory

Replies stay in their slots, about 50 MiB for 4,000 sessions. The peak was far
higher, 0.9 to 1.6 GiB, and one client that flooded 1 MiB reads took the server to
1.8 GiB. All connections shared one pool of output buffers, and a large writer
grew whichever buffer it drew. With two pools the flood peaks at 0.9 GiB. We
expected the same cause in the storm, but its peak stayed at 1.5 GiB, and has not
been profiled. It was 0.5 GiB before batching and redo.

## Open

The timeouts below were fixed later; see overload.md.

- A restart adds recovery and 4,000 TLS handshakes before the drain begins.
- A reader that waits for a mutation token does not see pings. A client can then
  count 12 s of silence during a 10 s pause, and reconnect needlessly.
- On a busy machine the full-size storm still fails with timeouts. One idle run,
  during which the host withheld 370 vCPU-seconds, did not end within 4 minutes.
  Its output was lost. Its CPU use fits a storm that had failed before the pause
  while the test waited for saturation; the test now reports that at once.

## With calls executed on their reader

The restart scenario failed with timeouts twice: once while the generator's pollers kept half
of its Ps, and once on an overloaded host, where creating the callers took 27 s.

A closed loop of 256,000 calls has a mean latency of 1.7 s at 150,000 calls/s, and its slowest
calls take three to five times that, before the pause begins. In a smaller run the server was
mostly idle, and the silent connections had unread replies in the *client's* socket: all
clients share one Go scheduler, which is not fair with that many runnable goroutines.

**Wrong guess: starting all callers together would help** (commit 2529f66, reverted). In
alternating runs on a quiet host the storm's p99 was 19.1, 18.5 and 21.7 s, against 14.6, 14.6 and 15.0 s
with the original start. On a host that withheld 60 to 440 vCPU-seconds, it failed five runs of five.
A generator in several processes is the next thing to try.

After a restart the drain takes 60 CPU-seconds in 4.2 s, on 32 vCPUs, so the CPU is not the limit.
It takes 1.9 s with connections kept. The difference has not been profiled.

## With the event loops and fair shares

One run of each version, in turn, on 32 EPYC vCPUs, with the connections kept. No call failed.

| | 06d6d31 | With the loops |
|---|--:|--:|
| Calls of the whole storm | 1.35 million | 3.05 million |
| In flight at the resume | 313,000 | 304,000, of them 146,000 mutations |
| The last one completes after | 3.9 s | **10.8 s** |
| Server CPU time for those | 41 s | 89 s |

**The aim of 5 s is missed, because the storm is now a different one.** At 06d6d31 a connection's reader waited for a mutation's token, so its reads waited too, and the calls in flight should have kept about the mix's 10%
of mutations. Reads now pass waiting mutations, so the callers of a closed loop collect in those. The drain is then 13,500 mutations a second, and only a faster commit path shortens it.

The scenario with a restart was stopped unfinished in two runs, at limits of 55 and 95 s for the whole test, before any call was seen to fail. In the first, its last call had completed 13.9 s after the resume, against 6.6 s at 06d6d31.
The generator takes 16 to 48 s to start its callers beside a server that answers them at once.
On 17 vCPUs of a machine with other load, 91f15e17 passed all three scenarios at full size, in one run each. Latency was normal 5.8, 7.5 and 6.8 s after the resume with connections kept, reset and the server restarted. Of about
300,000 calls in flight, 122,000 to 143,000 were mutations, and the slowest calls took 22 to 24 s.
On four shared CPUs, the scenarios with a reset and a restart pass with 2,000 clients, and **fail with 4,000** (journal/bugs/loops-1.md).

## Throttling the connections that fill the queue

"Only a faster commit path shortens it" was wrong. The queue of mutations had no bound but the clients' own, 64 calls each, and a closed loop moves all of its callers to its slowest queue. The server then owes
ten times as much work as the mix has, and every new mutation waits behind it. 06d6d31 had a bound by accident: one waiting call stopped its connection.

| Option | Verdict |
|---|---|
| Stop a connection at its first waiting mutation, as 06d6d31 did | Not built. One workstation's flood would block its own cached reads on an idle server |
| Lower `maxBacklogSize` while the queue is long | Not built. A full backlog gives the connection to a goroutine, which reads it without `TryRead` |
| Stop a connection for a bounded time, so that its pings still pass | Not built. Each turn adds about six mutations, so on a slow machine the queue grows all the same |
| While 4,096 mutations wait, leave the requests of a connection with four of them in its socket | Chosen. The loop first empties its own buffers, so it gets the connection back by an ordinary event |
| The same with two | No gain: 49,400 mutations in flight against 50,700. Most of them arrive in one read, or are still in the socket |

The price: under such congestion, the reads of a workstation with four waiting mutations wait with them, for about a second. Other workstations' calls still pass.

| Connections kept, one run each | Mutations in flight | Last call | Server CPU for the drain | Normal after |
|---|--:|--:|--:|--:|
| 8 Xeon vCPUs, without the throttle | | `ETIMEDOUT` | | |
| With it | 49,400 | 4.0 s | 17 s | 4.2 s |
| 32 EPYC vCPUs, without it (the previous section) | 146,000 | 10.8 s | 89 s | 10.8 s |
| With it | 50,700 | 4.0 s | 38 s | 4.0 s |
| 06d6d31, just before that run | | 2.8 s | 33 s | 2.7 s |

**The aim of 5 s is met, and 06d6d31 is still faster or equal:** 2.8 s here and 3.9 s in the previous section. It has about 31,000 mutations to execute, and this version 50,000.
With every connection reset, latency was normal after 4.4 s on the 32 vCPUs, with the limit of two. Both versions' runs with a restart were stopped unfinished after 60 to 65 s, on a host that withheld over 600 vCPU-seconds from each.
On 8 busy vCPUs that scenario **failed** with `ETIMEDOUT` (journal/bugs/loops-1.md). With two of them for the server alone it passed, and was normal after 17.6 s.

On a quieter host with 32 vCPUs, e25542ed was normal after 3.1 s with connections kept. After a restart it took **5.7 s**, of which 1.1 until it served, and 06d6d31 took 7.2 (one run each).
