# The local cluster

All figures come from a 32-core AMD EPYC virtual machine with Linux 7.3, shared with other work. Its root disk is ext4 without a journal.

## Adding delay

`--delay 200us` must add 200 µs. How late each way of waiting returns (p50 / p90 µs, one run, idle machine):

| Wait | 200 µs | 1 ms | 5 ms |
|---|---|---|---|
| `time.Sleep` | 982 / 1075 | 195 / 327 | 466 / 706 |
| `nanosleep` | 143 / 157 | 175 / 249 | 302 / 484 |
| `nanosleep`, spinning for the last 100 µs | 17 / 129 | 43 / 121 | 200 / 290 |
| `nanosleep`, spinning for the last 250 µs (chosen) | 0.1 / 0.1 | 0.2 / 9 | 26 / 96 |

The first guess, 100 µs, covered the timer slack but not the wake-up of an idle virtual CPU. netem was not tried: it would change the loopback device for every program on the machine.

The delay sits below TLS on the client. A write is stamped and queued, so the hand-off to the sending goroutine falls inside the delay, and writes overlap. `BenchmarkThroughput` gives 1.0 GB/s at 200 µs, 1 ms and 10 ms alike, against 1.3–1.4 GB/s without the queue and its copy.

Calling `runtime.Gosched` while spinning looked fairer, and was less accurate. statfs through a real mount, p50 µs, five alternating runs at a load average of 70:

| | Runs | Lateness of the send, p50 / p90 |
|---|---|---|
| No delay | 310, 159, 264, 294, 263 | |
| 200 µs, yielding | 433, 543, 408, 576, 560 | 0.2 / 0.5–11 |
| 200 µs, plain spin (chosen) | 410, 452, 485, 425, 390 | 0.1 / 0.2–0.5 |

`BenchmarkRoundTrip` shows 330 µs at a 200 µs delay against 19 µs without. The send is on time; the likely cause of the rest is that both ends go idle during the delay and must be woken.

## Flushes on a loop device

A flush of a loop device is an fsync of its file. p50 µs of 600 operations, interleaved across the rows:

| | 4 KiB O_DSYNC overwrite | Create + fsync | Append + fdatasync |
|---|---|---|---|
| Root disk | 526 | 881 | 885 |
| ext4, sparse journal | 1212 | 3216 | 3622 |
| ext4, sparse journal, direct I/O | 1243 | 3391 | 3934 |
| ext4, written journal (chosen) | 1309 | 2350 | 3354 |
| ext4, written journal, direct I/O | 1257 | 2239 | 3267 |
| XFS (chosen) | 1017 | 1901 | 2619 |
| XFS, direct I/O | 1029 | 1820 | 2264 |
| XFS, written log | 1024 | 1528 | 2280 |

Direct I/O was expected to help. It made no consistent difference, so it is off. Writing the ext4 journal's blocks takes 0.1 s at 64 MiB. mkfs.xfs has no option for that, and its 64 MiB log is allocated after one pass anyway. Marking the device as write-through would skip the fsync, and lose acknowledged calls in a real crash of the machine.

## Processes and addresses

- A port that was free at `up` can be taken while its server is dead. A hash of the node's directory picks one of 2^34 loopback addresses and ports instead, with no registry to clean up. Among 100 servers the chance of any collision is 3 × 10^-7, and it would fail at `listen`.
- `kill -9` returns before the process has closed its files, and init may never reap it. A pidfd becomes readable once all threads have exited, reaped or not.
- A node inherited the descriptors of the shell that ran `start`, files on the mounts included. They are now closed at exec.
- The test harness runs its commands through one shell per cluster. At the end of its input that shell runs `down`, which covers a test that crashes.

With 3 servers and 2 clients, in six runs at a load average of up to 75: the first `up` 0.4–1.8 s, a later `up` 150–205 ms, `start` of a server 85–103 ms and of a client 31–52 ms, `power-loss` 50–71 ms, `down` 69–123 ms.
