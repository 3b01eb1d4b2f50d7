# The server's figures up to release 06d6d31

They predate the event loops and the new log. The machine, the mixes and † are as in [performance.md](../docs/reference/performance.md#one-server-with-4000-clients).

## Ten times the size

The following figures are those of 06d6d31, from `TestHotServer`.

| Ten times the size, render mix † | Server CPU per call: 1 in flight, 16 | Resident memory |
|---|---|---|
| 400 clients, 500,000 files | 86 µs, 52 µs | 170 MiB |
| 4,000 clients, 500,000 files | 105 µs, 59 µs | 512 MiB |
| 4,000 clients, 5 million files | 121 µs, 59 µs | 532 MiB |

Nothing was measured beyond 5 million files.

## Against NFS-Ganesha 4.3 †

    go test -v -tags ganesha ./test/scale -full -run Ganesha -server-cpus 3 -files 20000

Both answer whole-path stats from 4,000 connections, in three alternating runs. Ganesha
gets one NFSv4.0 COMPOUND for each, without TLS. The target is twice its calls per core.

| Server | CPU per stat | nelfs's calls per core ÷ its |
|---|---|---|
| nelfs | 96, 78, 81 µs | |
| Ganesha, attribute cache off | 176, 198, 174 µs | 2.2 |
| Ganesha, default cache | 61, 74, 67 µs | **0.8** |

## Mutations, bulk reads and large directories

| Test | Measured | Target or limit |
|---|---|---|
| `TestMutationRate -server-cpus 16`, 1 caller | p50 **0.69–0.76 ms** | 0.6 ms: a round trip and 1.5 log commits |
| 64 callers | **23,000–28,000/s** | 80% of the log's own 78,000/s |
| 4,000 callers | 26,000–30,000/s | |
| `TestBulkReads`, 1 client | 830–875 MiB/s | 80% of bare TLS, 920 MiB/s |
| 32 clients on one file | **9,900–10,000 MiB/s** | 80% of 13,700 MiB/s |
| `TestLargeDirectory`: list 100,000 and 1,000,000 entries | 0.18 s, 2.3 s | linear |
| Start with 0 and 1,100,000 files | 108 ms and 96 MiB; 101 ms and 95 MiB | constant |

The limits come from separate runs of `BenchmarkCommit` in `internal/storage/wal` and
`BenchmarkBareTLS` in `internal/wire/rpc`. Inside the volume, a serial mutation takes 103 to 131 µs
on tmpfs, where a flush is nearly free (`BenchmarkSerialCalls`; `journal/server-call-cost.md`).
The tree's journal shares the log's device, whose flush takes 0.28 ms with
one caller and 1 ms with 4,000.

## A shared log (`TestSharedLog`)

Appends of 100 bytes to one file, in three runs. The server and all clients share 32 vCPUs in the rows with 100 clients, and nine busy ones in the others.

| Clients | Appends/s | Limit |
|---|---|---|
| One writer and 1 idle reader | 690–740 | 78–89% of one flush and one idle round trip; 60–68% with a busy round trip |
| 4 idle readers | 490–720 | 79–105%; 54–73% |
| 16 idle readers | 260–370 | 86–131%; 56–77% |
| 100 generated clients with `O_WRONLY` | 17,300–19,200 | The target is 10,000 |
| The same with `O_RDWR` | **8,400–9,600** | Each is a reader too |
| 100 mounts with `O_WRONLY` | **7,200–10,400** | 15,000–16,600 with a file each |
| The same with `O_RDWR` | **1,500–2,300** | |
| One writer, and a reader that gets frames every 100 ms | **10** | 480–780 with a fast reader; each append waits for the slowest |

An idle round trip is an `fstat` on each reader after a pause as long as a flush. A busy one has no pause.

## One disruptive client (`TestOneClientDoesNotStarveOthers`)

| One client has 256 calls in flight | Others' p50 | Others' p99 |
|---|--:|--:|
| No such client | 0.48 ms | 2.7 ms |
| Stats | 0.46 ms | 4.7 ms |
| Mutations | 0.51 ms | 3.9 ms |
| Reads of 1 MiB | 0.57 ms | 18 ms |
| It reads no replies | 0.46 ms | 2.3 ms |

## One hour (`TestSoak -full -rate 1000 -soak 1h`)

Over 3.7 million calls on a busy machine, the log and checkpoints stayed at 144 MiB
and the descriptors at 4,020. Resident memory rose from 412 MiB, and stayed between
499 and 518 MiB in the second half.

## Many servers

60 servers, each a virtual machine with one vCPU, served **176,000 calls/s** of the
build mix from 17 client machines: 2,940 each, against 2,860 each when only three
were loaded. The network was a tunnel that ran on those same vCPUs, and each server
got about a third of its vCPU. The target of 1,000,000 calls/s was not reached on
this hardware. Killing one server and pausing another failed no call, and moved the other
volumes' p99 by no more than its usual variation.
`journal/hot-server.md` has the details.
