# Fault tests through real mounts

## Two workloads

Twelve **jobs** loop over an O_EXCL lock file, rename-replace of a counter, appends to a shared log, mkdir, link, exchange, unlink, and files that another mount has unlinked. Each call has one right result, so a repeated or lost call stops the job at that line. Eight **recording workers** run beside them, for the races that jobs cannot have ([history-checker.md](history-checker.md)). All are separate processes on three mounts, and make raw system calls, because Go's `os` package repeats interrupted calls and short writes.

Every fourth fault comes within 20 ms of the previous recovery, during retransmission. A cut first withholds replies, so that it falls between a request and its reply. One more fault follows the last call.

## Results

One 32-core virtual machine that other work kept at a load average above 100, so the call counts are low. Each run has 20 processes with a call in flight at each fault.

| Test | Design | Faults | Job iterations | Recorded calls | Wrong or failed calls |
|---|---|---|---|---|---|
| SIGKILL | fsync for each mutation | 200 | 555 | 24,508 | 0 |
| SIGKILL | redo, deferred writes | 200 | 1,176 | 26,292 | 0 |
| Connection cuts | fsync for each mutation | 200 | 429 | 14,272 | 0 |
| Connection cuts | redo, deferred writes | 200 | 839 | 19,800 | 0 |
| Power loss, half ext4 and half XFS | fsync for each mutation | 1,000 | 1,891 | 51,380 | 0 |
| Power loss, half ext4 and half XFS | redo, deferred writes | 1,000 | 4,649 | 107,516 | 0 |

Under a kill, a pause, three partitions and two hung disks, the longest of 7 × 288 queued calls took 25.3 s.

The first power loss runs of redo failed on XFS, in every run of 80 cycles: a file's mtime changed. We guessed that XFS repeats a generation number after a power loss, tested that on a new file system, saw random ones, and dropped the guess. A trace then showed it to be right for *reused* inodes. One file ID named a removed directory and a new file, and recovery gave the directory's mtime to the file. Only the mtime check saw it.

## Injected bugs

Each is compiled in through a build overlay (`make test-injected-bugs`); the product has no switch for any. **With duplicate detection removed, the 200-kill test fails** within seconds: a job gets EEXIST from its own exclusive create.

| Bug | Test that fails | First symptom |
|---|---|---|
| No duplicate detection | kills, cuts, mixed history | EEXIST or ENOENT from a job's own call; not linearizable |
| Replies are not recovered | kills, mixed history | The same |
| The intent is not flushed | power loss | ENOTEMPTY from a job's rmdir |
| Data is not restored | power loss, mixed history | An empty counter file; a stale read |
| Deferred writes are not retained | power loss | 14 of 15 bytes in an unlinked file |
| `close`, or `fsync`, does not flush | loss of server and client | 10,500 of 12,000 bytes; 4,500 of 6,000 |
| Names, or attributes, are cached for 20 ms | history | A stale `stat` |
| `open` checks only read permission | history | A forbidden open succeeds |
| The deadline is ignored | requests lost | A call took effect after it had failed |
| Queued calls wait in turn | kill | Calls have not returned after 30 s |
| Orphans are freed before clients reassert | absent holder | The space came back early |
| An ended session keeps its holds | killed client | The orphan directory never empties |

## Separate machines

One server on ext4 and three clients, each a 3-core virtual machine, with a round trip of 1 to 2 ms and twelve workers. The clients' clocks were compared every second, and differed by at most 4.8 ms. Most partitions lasted 30 to 34 s, beyond the call timeout, and some overlapped a power loss.

| Design | Power losses | Partitions (one-way) | Calls | Timed out | `--clock-error` | Violations |
|---|---|---|---|---|---|---|
| fsync for each mutation | 42 | 0 | 1,266,435 | 0 | 4 ms | 1: `stat` gave ENOMEM |
| fsync for each mutation | 4 | 9 (7) | 402,818 | 2,498 | 5 ms | 1: `link` gave ESTALE |
| redo, forwarding, deferred writes | 36 | 6 (4) | 804,160 | 1,393 | 6 ms | 0 |

The longest call took 25.3 s. In the last run, five writers missed their replay, and of seven timed-out mutations two had been applied.

A proxy accepts connections during a partition, and a real network does not. Only these runs showed that a mount needed 2 to 3.5 s to work again after a partition, which we put down to the kernel's SYN backoff. With the TCP handshake limited to a second, it took at most 1 s.
