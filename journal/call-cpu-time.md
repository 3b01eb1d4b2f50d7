# The CPU time of a call

The aim is 0.42 of 06d6d31's CPU time for each call of the render mix. The event loops reached 0.56 (journal/event-loops.md). This entry accounts for the rest.

## Method

`nelfs bench server` with 2 server CPUs and 4,000 connections on a busy Xeon guest, Linux 7.3, and `perf` with the CPU clock. The guest has no hardware counters.
Its timings vary by 20%, so each profile is scaled to make `sendto` and `recvfrom` 7.5 µs, which no change here affects. That repeats within 1 µs.
On that machine 06d6d31 takes 55 µs.

## Where the time goes

| One call of each kind, before this work | µs | Share of the mix | µs of the mix |
|---|--:|--:|--:|
| Ping | 14.6 | | |
| `stat` | 26.5 | 65% | 17.2 |
| `access` | 28.8 | 20% | 5.8 |
| Read of 16 KiB, by subtraction | 58 | 14% | 8.1 |
| Mutation, by its share of the profile | 340 | 1% | 3.4 |
| **Render mix** | | | **34.5** |

A mutation takes 165 µs when the server does nothing else, since it then shares its flush and finds its code in the CPU's caches.

| µs for each call of the mix | Before | After | What remains |
|---|--:|--:|---|
| Kernel: send, with the peer's receive on loopback; receive; epoll | 7.8 | 7.8 | The limit of TCP with one request in a packet |
| Kernel and io_uring: the opens as the user | 2.9 | 2.6 | The kernel decides each call, and an `access` opens twice |
| `name_to_handle_at`, `statx`, `close`, and a read's calls | 3.3 | 2.9 | |
| The rest of `TryRead`: directories, versions, holds, personalities | 2.7 | 2.6 | Misses on each file's and user's own memory |
| TLS and its buffers | 4.3 | 2.4 | 1.0 is AES-GCM |
| Prefetching | | 1.4 | |
| Encoding, decoding, authenticators | 3.6 | 2.1 | |
| Users, clocks, leases, metrics | 2.8 | 2.3 | 0.5 is `CLOCK_BOOTTIME`, for which Go has no vDSO call |
| The loop and its fair queue | 1.6 | 1.7 | Four map operations for each turn, only under saturation |
| Goroutines: mutations, and first reads | 3.4 | 3.3 | |
| Runtime, system call entry and everything else | 2.1 | 2.9 | The second profile includes the end of the connections |
| **Total** | **34.5** | **32.0** | |

## What each change gained

| Change | Scaled µs, alternating runs | Verdict |
|---|---|---|
| None | 34.4, 34.9, 36.0, 35.0, 35.3 | |
| Huge pages for the heap (`MADV_COLLAPSE`) | 33.1 and 35.2 against 35.6 and 35.2, not scaled | No gain, so TLB misses were a wrong guess |
| Prefetch the connection's objects | 32.4, 31.7, 33.2, 32.1, 33.1 | Kept |
| And encode a directory's attributes once, and make raw system calls | 31.8, 32.3, 32.4 | Kept; the raw calls also keep a preempted loop's P |
| A loop yields after it has queued a call (all misses, not scaled) | 38.8 and 39.8 against 46.3 and 51.0 | Kept |

- **More than half of the time was in user space, and most of that was cache misses.** A function that stores to three objects of the connection took 0.55 µs. With 500 connections
  the profile was the same, since their kernel state alone exceeds the L2 cache.
- **The prefetch list names private fields of `crypto/tls`,** by reflection, and only to load them. A renamed field costs speed, and fails a test. A record layer of our own would make
  that memory compact and save about as much, but it would be 250 lines of cryptographic protocol.
- **A flood of misses had two stable states.** A loop yielded only after it had started a goroutine. Once the tokens had run out it started none, and went on queueing calls.

Not built, each worth 1 to 2% by the profile: a cache of inode generations in place of `name_to_handle_at`, which would trust birth times; each connection's latest account and personality; flows that stay in the fair queue's maps while idle.

## Results on 16 cores

`nelfs bench server --server-cpus 16 --warm-up 2s --duration 2500ms` on a 32-vCPU EPYC guest with Linux 6.18, in three alternating runs. During this version's third run the host withheld 419 vCPU-seconds, against 3 and 1 in the others.

| | 06d6d31 | This version | Ratio |
|---|---|---|---|
| Render mix, µs per call | 113, 96, 94 | 56, 52, 63 | **0.49, 0.55, 0.67** |
| Its 1,000 calls/s | 105, 137, 139 | 271, 291, 200 | |
| All misses, µs per call | 102, 92, 90 | 79, 73, 92 | 0.77, 0.79, 1.03 |
| Their 1,000 calls/s | 128, 158, 165 | 171, 189, 116 | |

**The aim of 0.42 is missed.** The gain of 8% on the Xeon is within the noise here. By the profile in journal/event-loops.md every part takes about 1.8 times as long on these vCPUs, the encoder too, so
instructions probably limit them and cache misses do not. The aim is about 41 µs. Scaled by that factor, the kernel's sockets and file calls, AES-GCM and the mutations take 30 of those. That leaves 11 µs for what takes
24 now, in which no function has more than 5% of a call. The prototype's 18 µs had no mutations, reads of 4 KiB, 30% failing opens, and no leases, metrics, fair queue or `crypto/tls`.

## A second look

After the changes of journal/tail-latency.md, three alternating runs gave 60, 54 and 60 µs against 117, 97 and 92: **0.51, 0.56 and 0.65.** The host withheld CPU time from both versions' first run, and from this version's third.
All misses took 84, 75 and 83 µs against 155, 90 and 89.

On the Xeon, the kernel has half of a call. Sending takes 16%, receiving 5%, the open 8%, the other file calls about 6%, mutations and first reads 9%, and the prefetch 4%. No other function has 3.5%.
The aim needs a quarter less, which is half of all the time in user space.

Go's profile-guided optimization, with a profile of the render and build mixes, gave 35.7, 34.2 and 36.4 µs against 36.9, 35.1 and 38.6, in alternating runs on 2 Xeon vCPUs: 3 to 6%. It was not kept,
since every build of `cmd/nelfs` would compile all packages a second time.

On quiet hosts the saturated server took 54 and 60 µs, against 52 and 56 before it stayed read-bound under saturation. That may cost about 5%; the two versions were not compared on one quiet machine.
