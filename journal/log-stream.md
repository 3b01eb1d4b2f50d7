# The standby: a log stream, one flush, and prefetching

After [one write for each commit](one-write-commit.md), a mirrored `unlink` still took 2.6 times as long as an unmirrored one. It waited for two flushes on each
replica, and each of its three exchanges with the standby spent about 200 µs in `net/rpc` and wake-ups. In a farm of 4,000 workstations, 2,400
published to a mirrored volume in 9.7 s, where the hardware allowed 1.7. With cold directories the standby made one disk read at a time.
[docs/design/replication.md](../docs/design/replication.md) describes the result.

## The changes

| Change | Before | Now |
|---|---|---|
| Log stream | The standby fetched each part of 2 MiB through `net/rpc` and gob, and waited for it. Each report woke every waiting reply. | The flushing goroutine sends the batch in parts of 256 KiB, in the clients' framing. Both ends poll while CPUs are free. A report wakes only the replies that it ends. |
| Early parts | Both replicas flushed the outcome, and the standby then applied it. | The outcome travels at once. The standby applies it without a flush if its log durably has an intent that determines the change. |
| Prefetching | The applier met each cache miss. | Each intent's inodes and names are read when it arrives, 32 at once. |

## What each gained

An otherwise idle virtual machine with 32 vCPUs; three alternating runs, each on a new `nelfs cluster up --replicas 2`. Median (range) of the
means of `nelfs bench --runs 1`, in ms. A temporary switch turned the later changes off.

| Mirrored | One write | + log stream | + early parts and prefetching |
|---|--:|--:|--:|
| unlink | 2.81 (2.72–2.82) | 2.19 (2.16–2.43) | 1.75 (1.70–1.85) |
| create, write, close, rename | 8.38 (8.18–8.61) | 6.42 (6.36–7.56) | 5.39 (5.15–6.19) |
| append | 1.73 (1.63–1.82) | 1.18 (1.18–1.33) | 1.17 (1.12–1.37) |
| `tar x`, `--job-size 25` | 1,450 (1,420–1,530) | 1,090 (1,060–1,180) | 1,020 (973–1,030) |

An earlier series lost most of its runs to a busy host. In its one undisturbed run, `unlink` took 1.74 ms without prefetching and 1.71 with it.

| 128 processes create files in 30,000 cold directories; a read takes 5 ms | Unmirrored | Mirrored, before | Mirrored, now |
|---|--:|--:|--:|
| Creates a second | 2,280 (2,268–2,285) | 149 (147–149) | 2,092 (2,070–2,104) |
| Another user's create and unlink, p50 in ms | 5.9 | 1,586 | 40 |

So prefetching alone reaches 92% of the unmirrored rate there, and changes are still applied one at a time.

## The publish phase

`BenchmarkPublish` in `internal/mirror/replica` makes the farm's calls from 2,400 sessions in one process, with disks in memory and no TLS.

| Eight CPUs, s | Before | Now |
|---|--:|--:|
| Unmirrored | 1.90 (1.80–2.87) | 1.83 (1.66–1.92) |
| Mirrored | 3.24 (2.94–4.57) | 3.03 (2.71–3.33) |

**That is no gain beyond the noise, and the wrong guess was that wake-ups and gob held it back.** In a profile of the old code on four busy CPUs,
the waiting replies took 6% of the CPU time, and gob 6%. Callers spent 42% of their waiting time on room in the log, and 25% on its flush.
One round of the new code, in ms from the start:

| The last caller has | created the lock | created the frame | written it | renamed it | opened the log | appended twice | unlocked |
|---|--:|--:|--:|--:|--:|--:|--:|
| Mirrored | 301 | 680 | 2,588 | 2,677 | 2,970 | 3,190 | 3,238 |

The frames are 60% of the time. Their 300 MiB pass through a ring of 64 MiB on each replica, so both sync their trees about ten times, and each
sync frees only half of the ring. Each byte is copied at every layer, and written to each disk twice. A batch is sent,
logged and applied before its replies go out. What is left to try: keeping such payloads out of the log, a larger ring, and applying in parallel.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to reply | Once the standby's log has the intent (0.73 ms against 0.92 in a prototype), or once its tree has the change | The tree. A backup may freeze the standby without notice, and archives only the tree. |
| Who decides that a change needs the flush | The primary, by a flag; the standby, from the records | The standby. An early part has other callers' records too, such as a `mkdir` that ran before its flush. |
| Appends | Defer them as on an unmirrored volume | No. They keep their one flush, since a reply promises the standby's tree. |
| A primary or standby of 06d6d31 | | The fetch remains, and `JoinReply.HasLogStream` selects. The records are unchanged, so both directions work, without early parts. |
| Replacing a connection at its TLS limit | Close and dial, or dial first | Dial first. A handshake can queue behind clients, and 3 s without a flush cost a catch-up. |

## What a test found

A standby that failed to apply an early part stopped before its log had the outcome. After a restart it had only the intent, and offered to take over
(`TestStandbyThatCannotApplyAChangeCatchesUp`). It now flushes its log before it stops.

## Not measured

The publish phase of `nelfs bench farm`, on real mounts or a real network. [farm.md](farm.md) found three causes there. Early parts remove the second, the
flush of the outcome. [publish.md](publish.md) has the other two.
