# Restarting with 8 million open handles

4,000 clients hold 2,000 files each: a million linked files with about eight
holders, and 100,000 unlinked ones with two. docs/reference/performance.md has the current
figures.

## The test

- The client does not report the end of its reassertion. The test closes one
  orphan while the server is down, and the server may free it only once every
  client has reasserted, so its disappearance dates that moment.
- `open_by_handle_at` on the server's disk tells whether each orphan's inode
  exists. Free-space counts alone would be confused by the fresh traffic.
- A remount leaves the loop device's backing file cached, so the cold case evicts
  that too. The first version flushed the image during the outage. On a busy
  disk a read then timed out, probably because that made the outage exceed 25 s.
- Opening by whole path, one call at a time, would have taken about 8 minutes.
  Pipelined opens from a directory node take one.

## Memory

The target is 100 bytes for each handle. Resident memory is about twice the live
heap, so the table may take about 40. Live bytes for each of 8 million holds, and
the time of a grant on a busy machine:

| Holders of each file | 1 | 2 | 9 | 4,000 |
|---|---|---|---|---|
| A map of files, and a map for each shared file | 55, 1.4 µs | 150, 2.6 µs | 49, 1.5 µs | 37, 1.4 µs |
| A map of files, and a slice for each shared file (2 million holds) | 56, 1.5 µs | 89, 2.2 µs | 31, 1.4 µs | 15, 3.5 µs |
| 65,536 sorted slices, no maps (chosen) | 25, 1.3 µs | 25, 1.5 µs | 31, 1.4 µs | 25, 6.2 µs |

The sorted slices are also the least code. They cost 2 MiB for an empty volume,
and a file with 4,000 holders moves 48 KB on each grant.

Resident bytes for each handle in the whole test were 105 and 139 with maps (before
and after a restart). With slices that doubled they were 78 to 88 in one run and
89 to 115 in the next, so the slices now grow by an eighth. That gave 87 to 104. The
result depends on where the collector is in its cycle; a lower GOGC was not tried.

## Latency

The first correct read comes as soon as the log is replayed. The p99 of new calls
is set by the reconnection, not by the reassertion: 4,000 TLS handshakes take about
a second when both ends share the machine, and each client's calls wait for its own.
With a cold cache, calls also wait for inodes and directories from the disk.

On a busy machine that gave the server one or two cores, reassertion took 155 s
instead of 7 s, and every handle still read correctly.

## Second round

- Clients reassert 256 holds at a time, not 8,192, so a restarted server no longer keeps 290 MB of
  waiting requests (computed). With pooled calls, resident bytes for each handle are 83 to 89 before
  a restart and 63 to 77 after it; the two changes were not measured apart.
- Listing 100,000 orphans took 390 ms of a cold start's 750. It now runs beside the log's replay,
  without `Sscanf`. The slowest cold read was 2.2 and 2.8 s before, and 1.6 s in the one run after.
- journal/connection-storm.md has the handshakes. They now end before the recovery does, and new
  calls still have a p99 of 250 to 320 ms, all from the first second.

## With the event loops

One run of each version at full size, in turn, on 32 EPYC vCPUs that the server and all clients share. Both passed.

| After a SIGKILL; after a power loss | 06d6d31 | With the loops |
|---|---|---|
| Serving | 1.6; 1.8 s | 0.94; 0.89 s |
| The slowest of 100 clients' reads | 2.5; 3.0 s | 1.2; 1.3 s |
| All handles reasserted | 18.9; 19.3 s | 11.2; 12.2 s |
| p99 of new calls until then | 646; 638 ms | **145; 197 ms** |
| The same without the first second | 9.4; 24 ms | 4.4; 5.2 ms |
| p99 of the calls that start in each of the first 100 ms, after the SIGKILL | | 323, 233, 134, 36, 4.2, 3.8 |
| Resident bytes for each handle | 124; 138 | **136; 130** |

Two serial steps were shortened, and not measured apart: adding a socket to a loop held one lock across `epoll_ctl`, and each doubling of the descriptor table made every open wait for an RCU grace period.

**The aim of 10 ms is missed, by the reconnection.** It allows 1% of 11 s, so all 4,000 clients would have to be served within 0.11 s, and they take 0.35 to 0.5 s.
A reconnection costs the server 0.7 ms and its client about as much, which is 0.18 s of all 32 vCPUs, beside the calls from the outage. In a profile of the first 170 ms with 500 clients on four CPUs,
the CPUs were 90% busy and the clients had 40%, of which 15 points were the copy of their holds. On separate machines that part would vanish. A faster reassertion would raise this p99, since it shortens the period.

## Memory without pointers

Resident memory was twice the live heap, although a collection never scans the holds. The heap's headroom is now the largest of the scanned memory, the amount that the request rate asks for, and 128 MiB, which large transfers
need for their buffers. It is at least a fifth of the heap, and at a low rate at most all of it.

| Resident bytes for each handle, one run each | Just after opening them | After a SIGKILL | After a power loss |
|---|--:|--:|--:|
| Before, 32 vCPUs | | 136 | 130 |
| With 192 MiB, 8 vCPUs | **142** | 89 | 93 |
| With 192 MiB, 32 vCPUs | **159** | **103** | **106** |
| With 128 MiB (kept), 8 vCPUs | **106** | 82 | 81 |

The first column follows 75,000 or more opens a second, for which the heap has up to 1 GiB of headroom whatever it holds.

## The first second, again

On 32 vCPUs all handles were reasserted after 3.9 and 4.5 s, and new calls until then had a p99 of **310 and 755 ms**; without the first second it was 13 ms. The slowest took 0.45 and 1.0 s.
Why the reassertion had become three times as fast was not traced. It makes the same first second a larger share of the period.

A profile of the 0.8 s after "ready", with all 4,000 clients on 8 busy vCPUs, had 1.85 CPU-seconds in the server and 1.72 in the clients:

| | Server | Clients |
|---|--:|--:|
| TLS handshakes | 32% | 28% |
| Reassertion: decoding and granting; copying the holds | 27% | 39% |

A reconnection with its first call took 1.3 ms of each side's CPU time on the 32 vCPUs, and 4,000 were served within 0.52 s (`TestConnectionStorm`). A p99 of 10 ms over 4 s allows 0.04 s.
Delaying the reassertions until the handshakes are over would gain at most a third, and was not built. **The aim needs connections that survive the server's process.**
