# Testing replication and failover

Three suites extend the single server's checks: crash points (`test/crash`), the
simulation's even seeds ([simulation.md](simulation.md)), and real mounts
(`test/mirror`). They were written apart from the code that they test.

## Choices

- The crash tests stop both replicas' clocks. No lease ends and no standby is dropped
  by a timeout, so a slow machine cannot change a trial.
- Each trial ends on the disk that it began on, after two promotions and a catch-up.
  So the reply table and the file IDs pass through both the log and the copy.
- A history's workers soon block in a mutation on a deposed primary, and would never
  see it answer. A probe that only reads keeps asking it.
- The 5 s target is reported and not asserted, since it depends on the machine's load.

## Faults found

| Fault | Found by | State |
|---|---|---|
| A staged write whose parts straddled a failover was committed with zeros | Reading | Fixed |
| A client's connection was numbered after its search, so a late Hello could end its successor's session | Reading | Fixed |
| Sessions expired while the primary had no lease and could hear nobody | Reading | Fixed |
| A catch-up on XFS failed repeatedly, since XFS lists an ACL under two names | Random sequences | Fixed |
| The wait for page leases counted from the standby's start, not its promotion | Simulation, 1 of 32 mirrored seeds | Fixed |
| A write that was answered from the reply table did not wait for those leases | Simulation, 2 of 250 | Fixed |
| A catch-up read a new directory before its mtime was set, and the replicas differed | Simulation, 1 of 250 | Fixed |
| chmod of a removed directory that another call had open was logged. That stopped the standby, and any volume's recovery | Real mounts, once in about 350 faults | Fixed |
| A stat saw the kernel's mtime of a directory before its stamp, so the mtime went back | Real mounts, 1 history | Fixed |
| A stat gave size 0 after `open(O_TRUNC)` and an append had both returned, while the same mount was in `ftruncate` | Real mounts, 1 history | Open |

In the last, all four calls were on one mount, and the append returned just before
the open. The guess is that the kernel zeroed its own size at the end of the open,
and reported that size while the truncation made it ignore the server's.

The first fix for the reply table also made writebacks wait, for themselves. With one
dirty mapped page, every failover then took 6 s and every switch 4 s. The tests had
gained a mapping just before, by luck. Those times still apply if a client with pages
is absent: the new primary does not know its files, and waits out its page lease.

## The long run

`test/mirror -rounds 28 -parallel 7`, with the images in tmpfs, on 16 cores of a
machine whose load average was 150 to 400. The commit preceded the fix of the
directory's mtime. Latencies count from each probe's scheduled start, and from the
fault until the pair is in sync again.

| Fault | Count | p99 | Slowest |
|---|---|---|---|
| All failovers | 560 | 2.03 s | 2.72 s |
| of which kills | 56 | 2.01 s | 2.48 s |
| of which planned switches | 56 | 0.25 s | 0.63 s |
| Others: both replicas, the standby, split brain | 308 | 3.15 s | 4.23 s |

No call failed. The histories had 1,025,902 calls, and one violation: the open fault above.

Four earlier attempts were cut short. One found the chmod fault. In one, a starved
standby was dropped between two faults, and the test wrongly required a takeover; it now
waits for sync immediately before each. One was restarted for a change of the renewal
timeout, and one met a 76 s stall of the whole machine, after it had found the mtime fault.

`TestCrashesDuringRandomSequences` failed once at a load average above 300, on an
unmirrored volume, with the mtime fix in place. The start of its output was not kept, and
13 further runs passed, so the cause is unknown.

## A rolling restart

`nelfs bench farm --fault restart` restarts every server in turn under the farm job. With 16 mounts and six servers on one machine, in all four phases, no call failed, and the slowest took 0.64 s.

An unmirrored volume was down for the whole stop of its server, most of which is the handover of mirrored volumes and of etcd's leadership. It now stops after those. The slowest call of one caller in each of nine restarts of three coordinators,
in three alternating runs: a median of 0.49 s (0.30–0.92) before, and 0.26 s (0.18–0.62) now, which is about the start of the process. On a mirrored volume it is 0.01 to 0.08 s.

One measurement showed restarts of 25 s. Its script had a file open on the mount while it started the server, so the `exec` waited for that file's close, which waited for the server.

## The whole of `make test-failover`

Two runs on four CPUs of a busy machine. No call failed in either, and no history had a violation.

| Commit | Rounds at a time | 560 failovers: p99; slowest | 308 other faults: p99; slowest | The other suites |
|---|--:|---|---|---|
| 5fbfe53d | 2 | 1.95; 2.42 s | 3.49; 4.43 s | Found [mirror-16](bugs/mirror-16.md) |
| 512066d4 | 4 | 2.08; 4.06 s | 3.83; 5.57 s | Passed |
