# One device write for each commit

A durable call needs one round trip and one device write. In 06d6d31 it took two device flushes, and eight when
mirrored, because a commit record followed each batch ([journal-5](bugs/journal-5.md)).
[docs/design/log-format.md](../docs/design/log-format.md) describes the result.

## Where the time went

A patched 06d6d31 with a trace buffer; all nodes on four CPUs of a busy virtual machine, ext4 images, loopback TLS. Times are in µs.

| Bare write (`O_DIRECT`, no FUA) | Directory | After 300 µs idle | Loop image | After 300 µs idle |
|---|--:|--:|--:|--:|
| 4 KiB, `fdatasync` | 65 | 97 | 118 | 221 |
| Batch, flush, commit record, flush | 133 | 174 | 261 | 352 |
| Two locations in parallel, one flush | 72 | 111 | 144 | 247 |

The limit for a durable call was one `fstat` through the mount and one idle write: 260 µs on an image.

| Unmirrored | Lookups | To server | Checks | Batch | Commit record | Execute | Return | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| unlink | 103 | 23 | 29 | 221 | 158 | 50 | 52 | 636 |
| chmod | | 30 | 23 | 203 | 156 | 32 | 43 | 487 |

| Mirrored | Before the log | Intent, both disks | Execute | Outcome, both disks | Standby applies | Return | Total | Goroutine wake-ups |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| unlink | 263 | 673 | 94 | 626 | 121 | 89 | 1,866 | 35 |

## Options

Prototypes without recovery code, on the same machine. Each "+" row adds one change to "one write".

| Change, µs | create, write, close, rename | unlink | chmod | Why it lost |
|---|--:|--:|--:|---|
| 06d6d31 | 2,921 | 881 | 616 | |
| Batch and commit record written in turn, one flush | 2,406 | 698 | 427 | Damage to both looks like a torn write |
| **One write, with sector trailers** | **2,197** | **625** | **373** | |
| + execute during the flush | 2,380 | 660 | 415 | No gain, and each operation needs an undo |
| + start the flush at the first write | 2,172 | 673 | 396 | No gain |
| No log I/O (a bound) | 988 | 220 | 76 | |

Four batches in flight gave 17,766 chmods/s against 17,423 with 64 callers. They help only a slow device, and lose the proof
that a later batch gives. A commit record that no reply waits for leaves the window of journal-5.

## What it gained by itself

06d6d31 against the commit that made this change, on an otherwise idle virtual machine with 32 vCPUs: three alternating runs, each on
a new `nelfs cluster up` with ext4 images. `nelfs bench --runs 1 --duration 2s`, and `--job-size 50`. Median (range) of the means, in ms.

| Case | 06d6d31 | One write | Gain | Mirrored: 06d6d31 | One write | Gain |
|---|--:|--:|--:|--:|--:|--:|
| unlink | 1.45 (1.37–1.82) | 1.06 (0.96–1.21) | 1.37 | 3.96 (3.78–4.43) | 2.80 (2.74–5.69) | 1.41 |
| create, write, close, rename | 5.09 (4.91–5.98) | 3.77 (3.48–5.06) | 1.35 | 11.4 (10.5–11.7) | 8.63 (8.51–13.5) | 1.32 |
| append | 0.196 (0.192–0.226) | 0.183 (0.171–0.206) | none | 2.43 (2.23–2.70) | 1.77 (1.60–3.44) | 1.37 |
| `git clone` | 1,810 (1,310–2,340) | 1,150 (1,020–1,260) | 1.57 | 2,790 (2,710–4,010) | 2,270 (2,070–2,510) | 1.23 |
| `cp -a` | 2,170 (1,510–2,590) | 1,160 (1,120–1,420) | 1.87 | 3,440 (3,410–3,810) | 2,550 (2,510–2,740) | 1.35 |
| `tar x` | 1,460 (1,330–1,840) | 858 (858–1,100) | 1.70 | 3,920 (3,750–4,150) | 2,750 (2,690–3,000) | 1.43 |

The host took CPU time from the first three runs (34, 28 and 7 s), which gave most of the upper ends. In the last pair, which it did
not disturb, the unmirrored jobs gained 1.14, 1.30 and 1.55.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the count of openings is stored | In the file header, or only in the sectors | In the sectors: one more than the highest. A start then writes nothing but its end marker, and never the header, which has no second copy. |
| The batch header | Remove it, since the trailers have `start` and the length | Kept. Its checksum covers the whole batch, and record positions and shipped batches stay as they were, so a standby of either release follows a primary of the other. |
| The end marker | One block, or two | Two; see below. |
| Migration | Convert the live batches; read a ring of both versions; migrate an empty ring | An empty ring, at the first checkpoint. Trailers would move positions, which the progress marker, the marks and the witnesses store. A mixed ring needs formatting at run time. |
| Order of the migration | Format the ring first, or change the version first | The version first, with a flag. Otherwise 06d6d31 could open a half-formatted ring. |
| Dropping a damaged last batch | Only `accept-rollback`, which discards the whole log | Deleting `commit` did that before, and a device that garbles now needs it more. So creating `discard-batch-POSITION` does. |

The sectors say nothing about records, so new kinds of record need no further migration of the log.

## Wrong guesses

- **"Any older sector in the batch's extent shows a torn write."** A model of one write confirmed that for all 65,790 subsets of sectors. With
  two writes it loses data. A batch of five blocks is torn and dropped. A batch of one block replaces it, is acknowledged, and both of its
  blocks are destroyed. The remains of the first then name a batch with older sectors, and the log seems to end there. So only the two
  blocks that every write covers may name the write, and the end marker has two blocks too (`TestRestOfATornBatchDoesNotHideDamageToItsSuccessor`).
- **A log of version 1 can be read as before, without writing the repair back.** The migration's first checkpoint stores an `end` beyond the
  repaired batch. If that checkpoint is torn, the next recovery compared with that `end` before it repaired, and refused the log.
  `TestCrashAtEveryStepOfTheMigration` found that. The repair now comes first.
- **Removing `commit` need not be durable**, since version 2 never reads it. With the volatile write cache the file came back after the
  migration, and would have stayed. The directory is now synced.

## Checks

`version1_test.go` has its own writer of version 1. Once, the packages of 1c02a8f and 06d6d31 were linked into the same test in its place. They
crashed at every write and sync, and the migration then did too: 44,264 and 77,572 recoveries lost nothing. After a crash of the migration,
both releases either named the format version or opened the log up to its durable position.

The standby's side is in [log-stream.md](log-stream.md).

## Bulk writers

Every write of the log first syncs the files with unlogged payloads, of which 48 MiB could be waiting. In the prototype, a `chmod` beside one
sequential writer took 3,244 µs, and 401 µs with that sync moved out of the log write, which cost the writer 21%.

That move came later ([unlogged-payloads.md](unlogged-payloads.md)). At first the payloads were only bounded, to 8 MiB on a volume. The method is as above, with a simulated disk of 200 MiB/s for the first four rows.

| | Before | With the limit |
|---|--:|--:|
| Another mount's create and unlink beside 20 bulk writers, p50 in ms | 417 (414–440) | 98 (98–99) |
| The same, mirrored, which includes the gains of log-stream.md | 580 (557–647) | 227 (217–236) |
| Those writers' files of 20 MiB a second | 7.8 (7.8–8.2) | 6.7 (6.7–6.7) |
| The same, mirrored | 3.3 | 3.3 |
| One sequential writer, ms for 1 MiB | 2.11 (2.08–2.18) | 2.30 (2.24–2.53) |

The writers lose 8 to 14%, and every other caller of the volume gains four times. The limit is for the volume and not for each user, since
the delay depends on the sum. No other size was measured. Once the log waits for no file, the limit only has to keep the disk's queue short.

Two designs for that were examined, and neither is small:

| Design | What it has to solve |
|---|---|
| Log the outcome at once, and later a record that covers the payloads | Recovery and the standby must drop the intent, the mark and the stored reply of an uncovered write, and of the file's later writes. Otherwise a retransmission gets a success without a deferral for bytes that were cut off. |
| Hold a session's records back until its payloads are synced | Recovery stays as it is, but a reply has no true log position for the write. |

In both, the log can pass a write's position while the write is not durable. A client discards retained writes below the position of any
reply, **and below `Welcome.LostPosition` after a restart**, which is the stored start of an epoch. Both must be held back, the second durably.
Holding them back for the whole volume makes other clients retain, and replay, writes whose marks have ended. So they need a value for each session.

## Large batches

A batch above 16 MiB got new buffers, which `Append` grew under the log's mutex. With 2,400 callers writing 128 KiB each, that was 9% of
the CPU time. Such buffers are now pooled, and a batch is sealed in pieces of 4 MiB. `BenchmarkPublish` took 1.83 s (1.66–1.92)
against 1.90 s (1.80–2.87), which is **within the noise**. The change stays because it bounds the buffer for sealing, which was twice the batch.
