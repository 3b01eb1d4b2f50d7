# The write-ahead log

Every mutation waits for one flush of its intent, so the log's floor is one device flush, shared by
all callers. [docs/design/log-format.md](../docs/design/log-format.md) describes the result.

## How to flush

`go test ./internal/wal -run '^$' -bench . -count 3`, on a shared 32-vCPU AMD EPYC virtual machine,
ext4 without a journal on virtio (write-back cache, no FUA). A 4 KiB overwrite, in µs:

| Method | Three runs |
|---|---|
| Buffered write, `fdatasync` | 240, 262, 233 |
| `O_DIRECT`, `fdatasync` | 191, 189, 148 |
| `O_DIRECT` and `O_DSYNC` | 195, 208, 199 |
| The log: reserve, append 200 bytes, flush, release | 163, 198, 165 |

The plan was `O_DSYNC`, to save a system call. It measured no faster, and a batch that wraps around
the ring is two writes, which would be two flushes. So the log uses `O_DIRECT` and one `fdatasync`,
and one caller runs at that roofline within the noise. A device with FUA should favor `O_DSYNC`; none
was available to measure.

`O_DIRECT` is also a matter of correctness. After a failed writeback the page cache holds clean pages
that the disk lacks, and a restarted server would read its log from them.

| Callers | Records/s |
|---|---|
| 1 | 5,100–6,100 |
| 64 | 106,000–126,000 |
| 1,024 | 163,000–166,000 |

With 1,024 callers the log is far below 1,024 records per flush time. The likely cause is the
broadcast that wakes every waiter into one mutex; it was not profiled. It was left alone because
execution in the tree is several times slower. Per-batch channels are the next thing to try.

Open, checkpoint and close with a 25 MiB snapshot take 113–123 ms. The ring and the checkpoint are
read in parallel.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Padding | Rewrite the last partial block, or start each batch on a new one | A new one. A torn rewrite would destroy acknowledged records. A lone caller pays 4 KiB per flush, which the device writes anyway. |
| Flushes in flight | Several, or one | One. Then a valid later batch proves that an invalid one was durable, so a torn tail and corruption can be told apart. |
| Who writes | A log goroutine, or the first waiter | The first waiter. An idle log has no handoff. |
| Space | Wait in `Append`, or reserve first | Reserve. A call that waited for room for its outcome, while its intent pinned the log, would deadlock. |
| After a restart | Skip positions, or continue | Continue. Skipping would carry a rolled-back log past the position that its clients have seen. |
| Checkpoints | Write and rename, or two fixed files | Two files, which need no free space. |

## The end marker

The salt stops payload bytes and other logs from passing as a batch, and the position stops earlier
laps. Neither stops this: a batch is torn with its header written and one sector missing; recovery
drops it; the client retransmits the same bytes; that write is torn the other way. The old batch is
now whole, and a record that one recovery called absent appears in the next.

Zeroing the header at open fixes that. Writing an empty batch header instead costs the same, and
also proves that the batch before it was durable. So after a clean close or any restart, a flipped bit
in the last batch is reported and not dropped as a torn tail.

## Wrong guesses

- **Falling back to the older checkpoint looked always safe** when its log is intact. It is not if the
  caller keeps state that no record describes. The volume's recovery did: the outcomes of the intents
  that it completed. After a fallback, an old unlink would have run again on a newer file. Recovery now
  writes both checkpoints.
- **A failed caller keeps its reservation**, so that no checkpoint drops its intent. Callers waiting
  for room then waited forever, and so did the server's shutdown. `Log.Fail` ends them.
- **41,588 recoveries looked like enough**: a crash at every write and sync, in four modes, and again
  at every write and sync of the run that follows. Of 11 injected bugs one still passed, the missing
  flush after the snapshot, because no test appended during a snapshot. One does now.

## Who starts the next flush

Every waiter used to wake after every flush and take the mutex, and the next flush
began when one of them had been scheduled. With 4,000 callers, 410 of 512 mutations
were waiting there, so we suspected a convoy. Waiters now sleep on their own batch's
channel, and a goroutine writes batch after batch while there are any.

| `TestMutationRate`, alternating, calls/s | Before | After |
|---|---|---|
| 1 caller | 1,237, 1,220, 1,364 | 1,208, 1,262 |
| 64 callers | 23,300, 28,000, 27,800 | 24,800, 25,800 |
| 4,000 callers | 26,000, 29,500, 29,300 | 30,900, 28,900 |

**That is no gain.** A trace explains it: the log was already inside a system call
for 86% of the time. The tree's journal shares the device, so a flush takes 1 ms
under this load and 0.28 ms alone. Commit 1391ba4 has the change, and b305168 removes it.

Also without effect on a loop device: `LO_FLAGS_DIRECT_IO` (0.54 to 0.63 ms against 0.66 to 0.86
for a write and flush, and no difference for a commit), and `O_DSYNC` in place of `fdatasync`.

## Memory for reading the ring

Recovery read the whole 64 MiB ring into the heap, where it stayed resident. A new server with one primary and one standby had 207 MB of anonymous memory, and 700 MB under the race detector, so eight test clusters exhausted a 32 GiB machine. The ring is now read into a mapping that recovery frees, and only live batches are copied: 23 and 155 MB. Letting records point into the mapping would save that copy, but a callback that kept one would crash.
