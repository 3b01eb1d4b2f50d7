# What a mirrored publish waits for

2,400 workstations each create a lock file, write and rename a frame of 128 KiB, append twice to one log, and unlock. On a mirrored volume that took 6 to 11
times its limit, with the primary half idle ([farm.md](farm.md)). The [log stream](log-stream.md) had gained nothing there.

## Reproducing it

`TestPublish` in `test/scale` makes those calls from 2,400 sessions, against real server processes, with a delay between the replicas.

    go test ./test/scale -v -run 'TestPublish/replicas=2' -full -network-delay 30ms

**With the farm's bare round trip of 1.5 ms it does not reproduce:** four CPUs took 4.0 s, and were busy. In the farm a flush took 90 to 400 ms, because the hypervisors
took up to half of both servers' time. So the question is how the phase depends on the time of a flush, and 30 ms gave the farm's 10 to 11 s.

## The changes

| Change | Before | Now |
|---|---|---|
| Readers flush after the unlock | Each `open` of the log flushed with its inode locked, so opens and appends alternated | The call notes the position, and flushes before its reply. So does a mutation that fails or changes nothing, such as `open` with `O_CREAT` |
| No token after the unlock | A mutation kept one of 512 tokens while it waited for a shared flush, for the second flush of a reordered directory change, and for the standby's tree | Those waits hold no lock and no token |
| Batches overlap | One flush ran at a time, with its round trip, and woke every waiter | The ring is still written one batch at a time. The wait for the standby follows, and each batch wakes its own callers |
| Parallel apply | One goroutine repeated every change on the standby | Consecutive changes that do not conflict run on up to 8 |
| Pooled buffers | A batch was grown, and cloned for the standby. Each intent's encoding was new | Buffers come from pools by size, and the sender shares the log's |
| No token during the intent's flush | 512 mutations for each round trip | On a mirrored volume they take half of the descriptor reserve instead, which is about 2,000 more |

06d6d31 against all changes together, on a virtual machine with 32 vCPUs: three alternating runs, median (range). All three servers and the sessions shared 16 vCPUs, with
disks in memory, while two other benchmarks ran on the rest. The host took 1 to 28 s of CPU time from the old runs, and 15 to 105 s from the new.

| Mirrored | 06d6d31 | Now |
|---|--:|--:|
| `TestPublish`, first round, 30 ms; s | 14.7 (14.0–17.3) | 3.9 (3.8–4.9) |
| `TestMirroredMutationRate`, no delay; mutations/s | 8,660 (8,541–9,299) | 14,101 (13,773–16,289) |

The rate misses its target of 30,000. The primary alone took 400 to 450 µs of CPU time for each mutation, which makes about 55 system calls. The unmirrored rate was not measured.

On four shared CPUs, with disks in memory; three rounds of one run each, in seconds. These only steered the work.

| Delay | Before | + readers | + tokens | + overlap | + parallel apply and pools | + the intent's token |
|---|--:|--:|--:|--:|--:|--:|
| 30 ms | 10.0–11.1 | 7.2–7.7 | 4.9–5.4 | 4.4 | | |
| 100 ms | | | | 6.5–7.2 | 6.2–6.7 | 5.5–6.3 |

The last two changes came from a profile of the farm after the first three. 39% of its primary's CPU time was `memmove` and `memclr`, which were page faults on new
memory, and half of the `memmove` was inside the flush or under the log's mutex. 510 of its 512 tokens belonged to calls that waited for their intent's flush.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Several batches in flight on the disk too | | No. A torn batch must be the last, and it gained nothing ([one-write-commit.md](one-write-commit.md)) |
| A limit on the batches that wait for the standby | | None. The ring bounds their bytes, and each has a caller |
| Where the standby flushes | On the receiving goroutine; on one of its own | The first, unless the batch was sent before its predecessor was confirmed. A serial caller then needs no wake-up, and a slow disk still shares flushes |
| The marker with several changes under way | A note for each; a barrier | A barrier. A primary's recovery already accepts any subset of changes that do not conflict |
| What a group excludes | | Links and changes of an owner, since an unlink does not name a file that keeps another name. Everything that is synced, and exchanges |
| Frames out of the log | Sync each file instead | No. Every mirrored write waits for its flush, so each would wait for a commit of both file systems' journals |
| A larger ring | | Not tried then. Waits for room were 11% of the time in mutations, and the farm's profile had none. The next one had; see below |
| Starting a batch's buffer at twice the previous size | | Not kept. Growing fell from 7% to 5% of the primary's CPU time, and the phase did not change |
| The intent's token on an unmirrored volume | | Kept. A disk's flush is short, and the tokens are what shares an overloaded server fairly |

## The ring, page faults and the shared log

Profiles of the farm at 5fbfe53d, whose phase took 9.0 s against a limit of 2.3. Its primary was idle for 35 to 52% of the time.

| Goroutine dumps | Most calls waited for | Cause |
|---|---|---|
| 1 and 2 of 14 | The mutex of the directory's stamps, and then the log | Each creation took that mutex four times, and it is held across system calls |
| 3 to 11 | Room in the ring | 335 MB passed through 64 MiB, with 10 checkpoints of 346 ms. Each also waited for a round trip before and after that |
| | The log's mutex | The batch grew under it, and those copies and their page faults took 3.4 s of CPU time |
| 13 and 14 | The lock of the shared log | 4,800 appends alternated with 2,400 opens |

One worker needs 13 serial round trips to the standby: two each for its two creations, its rename and its unlink, and one each for its two writes, its open and its two appends.
It made up to 19. After a shared flush, which follows each append and each reordered change to the directory, its reply waited for the newest record of any caller.

| Change | Before | Now |
|---|---|---|
| Checkpoints | Flushed before the snapshot, and after the tree's sync | Keep the open batch, and need only the records that the snapshot reflects |
| Chains on the standby | Each append to the log ended a group: 14,000 of 15,400 groups | Writes to one file run in order inside a group |
| The ring | 64 MiB | 256 MiB if 512 GiB are free. The farm's sparse images now have 1 TiB |
| Segments | One buffer for a batch | A large record is copied before the mutex is taken, and nothing moves. Waits for mutexes fell from 7.4% to 3.1% of the primary's CPU time |
| Pools | A new frame for each write; a spare buffer of each size in each P | Frames are reused, and all CPUs share the large buffers |
| A reply's position | The newest | The last at its unlock |
| Readers of a file | In order of arrival | All that wait enter together |
| A parent's `stat` | Under the stamps' mutex | Without it |

`TestPublish`, first round, 30 ms, on 32 otherwise idle vCPUs with disk images; three alternating runs, median (range) in seconds.

| | Before | After |
|---|--:|--:|
| 5fbfe53d, against the first two changes | 3.78 (3.54–5.83) | 3.26 (3.11–3.32) |
| 06d6d31, against all | 15.4 (13.4–21.4) | 2.13 (1.86–2.41) |

The others were not measured by themselves there. On four saturated CPUs, a ring of 512 MiB alone took the later rounds from 3.55 s to 2.92.

| Question | Options | Choice |
|---|---|---|
| The ring's size | Large everywhere; growing on demand; by the free space | The last. Each start reads the whole ring, and growing needs an empty one. An existing log keeps its size |
| Frames out of the log while the ring is full | | No. A round of payload syncs takes as long as a checkpoint, for the same 32 MiB |
| A limit on the batch's size, instead of segments | | No. It would cap the log at that size for each flush, just while checkpoints slow the disk |
| Executing a directory's changes in the order of their intents, which ends the second flush | | Not built. On a mirrored volume that flush now overlaps with the wait for the standby's tree |
