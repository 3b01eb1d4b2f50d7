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
| A larger ring | | Not tried. Waits for room are 11% of the time in mutations, and the farm's profile had none |
| Starting a batch's buffer at twice the previous size | | Not kept. Growing fell from 7% to 5% of the primary's CPU time, and the phase did not change |
| The intent's token on an unmirrored volume | | Kept. A disk's flush is short, and the tokens are what shares an overloaded server fairly |
