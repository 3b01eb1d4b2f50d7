# A write of the log waits for no file

A large extension stays out of the log, so its file must be synced before its outcome is durable. Every write of the log did that sync first. Beside 20 bulk writers on a
disk of 200 MiB/s, another user's create and unlink took 417 ms, and 98 ms with a limit of 8 MiB that cost the writers 14% ([one-write-commit.md](one-write-commit.md)).
[recovery.md](../docs/design/recovery.md#unlogged-payloads) describes the result.

## Options

| Design | Verdict |
|---|---|
| Log the outcome at once, and later a record that covers the payloads | Recovery and the standby would have to drop the intent, mark and reply of each uncovered write |
| Hold all records of the write back | Its reply has no true position |
| **Log the intent at once, and hold only the outcome back** | Chosen. Recovery already cut off an unlogged write without an outcome, and the intent gives the reply a position. No record changes |

A mount of 06d6d31 discards its retained writes below the position of any reply, and below `Welcome.LostPosition`. Both must stay below a pending intent.

| Question | Options | Choice |
|---|---|---|
| One such position for each session, or for the volume | | For the volume, so caches' replies are right too. Other clients then replay writes that were durable |
| Replays of durable writes | Change numbers restarted at 1 with each mark, so an old write could pass for a lost one | A new mark starts above every number of the epoch |
| `LostPosition` without storing it | Always 1, and replay everything | No. A client whose session has ended would report every retained write as lost, and logs of 06d6d31 do reuse numbers. The epoch's entry stores it, which makes the state format 5 |
| Lowering the epoch's end instead | | No. The standby's witness is the log's own position, and would show a rollback |
| Pending outcomes on a mirrored volume | | None. Its writes wait for the standby anyway, so they wait for the sync with their file locked, as before |
| A small extension after a pending one | Wait for the sync; stay out of the log too | The second. Recovery would complete a logged intent, after it has cut off its predecessor |

## The disk's queue

Taking the sync out of the log's write is not enough. An `fsync` submits all dirty pages at once, and the log's 8 KiB then queue behind 40 ms of them. Limiting the
dirty bytes to 1 MiB would leave the disk idle during each journal commit. So a round first writes its files back with `sync_file_range`, two pieces at a time.

A fixed piece of 256 KiB would limit a disk with a latency of 5 ms to 100 MiB/s. So two pieces are what the disk writes in the latency of a round's first piece plus 2 ms. That
converges to 4 ms of a disk that is limited by its rate, and grows to fill one that is limited by its latency (`TestPieceSizeFillsTheDiskButNotItsQueue`, a model). The limits on
unsynced bytes then only share the disk: 16 MiB for a user, and 32 MiB for the volume. The two changes were not measured separately.

Three alternating runs of 7 s on 6 vCPUs, beside other benchmarks as in [publish.md](publish.md). Median (range).

| 20 writers, a disk of 200 MiB/s | 06d6d31 | Now |
|---|--:|--:|
| Another mount's create and unlink, p50 in ms | 466 (412–480) | 20 (20–26) |
| The same, mirrored | 649 (582–805) | 53 (52–57) |
| The writers' files of 20 MiB a second | 7.9 (6.3–8.4) | 6.0 (5.7–6.4) |
| The same, mirrored | 3.0 (2.9–4.0) | 4.6 (4.4–5.0) |

**Unmirrored writers lose 24%.** The other mount completes 20 times as many flushes on the same disk, and the disk is idle between rounds. Which of those costs more is not known.
A later series on idle CPUs, which counted bytes instead of the files that were complete in time, gave a loss of 6% ([commit-targets.md](commit-targets.md)).

## The standby's queue, and large folios

On a mirrored volume the other mount still waited 48 ms. A flush took 10.7 ms there, against 5.6 unmirrored. The standby receives payloads on three connections, and each had a
pacer of its own. One run of 3 to 6 s for each row, on five CPUs of a shared machine; the disks are as above.

| Change | Create and unlink, p50 in ms | The writers, MiB/s | Mirrored: ms | MiB/s | Verdict |
|---|--:|--:|--:|--:|---|
| Before | 17.3 | 178 | 43.5 | 154 | |
| **One pacer and one set of files for a standby** | | | 27.4 | 150 | Kept |
| + a queue time of 1 ms, and pieces from 128 KiB | 16.4 | 176 | 26.4 | 150 | No gain |
| Instead, one `pwrite` for each 256 KiB | 14.8 | 175 | 24.1 | 154 | |
| + the latency from a first piece of 256 KiB | 8.1 | 162 | 9.8 | 144 | **Wrong**; see below |
| Whole `pwrite`s again, and the latency from the log's fastest recent write | 12.8 | 120 | 16.4 | 120 | It costs the writers up to a third |

I had taken the queue to be 4 ms, as the model says. Printing the pacer's values showed pieces of 800 KiB and a "latency" of 6.3 ms. A write of 1 MiB makes one folio (XFS since Linux 6.6, ext4 since 6.16),
and `sync_file_range` writes a folio whole, which takes that disk 5 ms. With two in flight the queue is 10 ms, and with one the disk is idle between them.

Splitting the `pwrite` gave small folios and met the target of 20 ms. But a freeze of the file system excludes only one system call, so a snapshot could fall inside an append: a restore kept
256, 512 or 768 KiB of 900,000 bytes, in 4 runs of 5. **So a write of up to 1 MiB must stay one system call**, and on a disk this slow the folio is what stands in the way.

## What was found on the way

- A session's replays all have one request ID, by which recovery pairs intents and outcomes. Two pending ones would have been confused, so a replay waits for its sync.
- A checkpoint stores replies. One of a write that is then cut off would answer its retransmission with a success, so a checkpoint waits for pending outcomes.
- `TestDeferredChangesRollBackToAPrefix` took another client's flush to cover an unlogged payload, which is what this change ends. It now also syncs the file there, and
  `TestDeferredPayloadsSurviveACrashAtEveryStep` covers the log passing a pending write.

A mount built from 06d6d31 wrote blocks of 300 KiB through 14 power losses with the volatile write cache, while another mount kept the log flushing. Each recovery found 1 to 18
intents without an outcome, and every file was right. Against a server whose `LostPosition` was the end of the log, 7 of 8 files were silently wrong, and the other gave `EIO`.

## Not done

Writes above 1 MiB sync their own file before their intent, without these pieces and limits, so they can still fill the disk's queue.
