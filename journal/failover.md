# Deciding on failover, and finding the primary

Figures come from 16 cores of an AMD EPYC virtual machine that other work kept at a load average of 35 to 70, so wall times are upper bounds.

## How to embed etcd

| Option | Why not, or why |
|---|---|
| `embed` in the server, with its own TLS ports | Two more ports. etcd reads certificate files itself, so it knows neither roles nor our revocations, and it needs the address in each certificate. Peer URLs are the same for every dialer, so a test cannot cut one pair of servers. |
| `etcdserver` in the server, behind our listener | Inbound traffic is then ours, but `rafthttp` builds its own dialer and has no hook. |
| Either | etcd exits on a failed flush, and panics when the leader knows of more entries than its log has. That would stop the server's unmirrored volumes too. |
| **A child process with Unix sockets** (chosen) | A peer URL is a socket name relative to the working directory. On its owner etcd listens there, and on other servers a relay does. All traffic crosses our port, told apart by ALPN. |

Linking etcd costs every command its package initialization: the binary grew from 17 to 43 MB, and `nelfs --help` from 14 to 40 ms of CPU time (other features grew meanwhile too). A second binary would avoid that; one file to install was worth more.

The child ignores SIGTERM, because systemd signals the whole unit and the server needs its member to hand over volumes. It ends when its standard input does.

etcd's client balances over endpoints, and waits out its timeout on a paused member or on a proposal that was forwarded to a dead leader. So there is one client per member, and a request is duplicated to the next every 150 ms. Reads and compare-and-swaps tolerate that. Earlier attempts keep running, because on a slow disk they are the ones that finish.

With an election timeout of 600 ms, a new leader exists before the 2 s lease ends. A primary that also leads etcd is replaced in 1.9 to 2.0 s, which is the lease alone. A standby's death shows the election: 0.65 s, against the 0.2 s after which the primary gives up on it.

## A member that has forgotten

Raft assumes that a disk never goes back. Options:

- **Always rejoin as a new member.** It needs no detection. But each restart then passes through a cluster of two, and a second failure in that window is permanent. It also says nothing about the case where the others have no majority.
- **Never vote until all three are present.** Then the loss of two servers, of which one returns, leaves every mirrored volume waiting.
- **Compare Raft indexes.** A follower applies entries that its log has not synced, so a power loss would look like a rollback, and a false alarm can block the only possible majority.
- **A counter of our own, and a barrier** (chosen). The counter is published only once it is durable, so it has no false alarms. The barrier is one write by the other two, after which they hold every committed entry.

Only the first coordinator founds a cluster, alone, and the others join as learners, so a first start and a replaced disk share one path. Joining concurrently was a mistake: Raft silently drops one of two changes of membership, and the loser waited 3 s for its timeout (`cluster up` took 4.7 s). Joining in order takes 0.3 s each (2.5 s).

A replacement is added before its predecessor is removed. The other order loses the majority if a third member is down.

## Handing over

The first plan had the old primary name its successor in the record. If the standby died just then, the only in-sync replica was a dead one, although the old primary had everything. Now the primary only sets `released` and stays in the record. The standby claims, or after 1 s the primary does. The same path serves a switch, SIGTERM, a failed disk and a restart. For a restart it also prefers the replica that kept running to one whose disk may have gone back unnoticed.

A missing record could mean a new volume or a lost etcd. Taking it for the first would let a stale first server take over, so each replica keeps a marker file.

Shutting down the primary's file system under a running server showed a gap: calls got the tree's EIO, and the volume stopped only at its next flush, which reads never cause. Such a reply now first syncs the state directory, and a failure stops the volume instead.

## Finding the primary

Pinging every second and trying the other server after a second of silence would cost 4,000 pings a second per volume, and would need a rule for slow primaries. Instead a request waits at the standby, which answers when it takes over. That costs an idle connection, and TCP keepalives every 2 s.

At first the answer only closed the old connection, and the client dialed both servers again and then started a new watch: three handshakes. `BenchmarkStorm` has 4,000 sessions in one process. Seconds until all had completed a call, median and maximum of four:

| | Switch | SIGKILL | SIGSTOP |
|---|---|---|---|
| Three new handshakes | 6.4, 6.9 | 2.6, 3.1 | 3.8, 3.9 |
| The waiting request becomes the connection, and the losing one the watch (chosen) | 1.24, 1.25 | 2.2, 2.4 | 2.7, 2.8 |

The switch column includes the start of the command. At a load average of 65 the same code took 2.4 to 4.2 s. The new primary served 0.4 to 0.5 s after the request, and the rest is CPU time: 2.2 ms per session in the one client process, 1.2 ms on the old primary for the new watch, and 0.75 ms on the new one. Only the last is on the critical path of real machines.

That benchmark also found a crash: a cancelled request closed a named result that `return` had already cleared.

With real packet loss in one direction, between network namespaces, the takeover took 1.95 s, and the pair was in sync 1.3 s after a 12 s partition ended.

## Testing the rules

`internal/failover` runs against a model of the disks, etcd and log shipping in virtual time; 3,000 seeds of 150 faults take 19 s. The first version of that test caught none of five deliberately removed rules. Its primary stopped renewing its lease once it had given up on the standby, so no lease ever outlasted a claim. The model now renews whenever it can, and three directed tests arrange what random faults rarely do. Removing the wait for the lease, the minimum epoch, `may_have_lease`, the stop before a release, or the write that voids a late addition now fails a test.

A timer that has expired before `select` crashes the race detector under `synctest` (3 of 12 runs; none of 40 without it).
