# Replacing a lost server's replicas

## The problem

After the loss of a server, each of its mirrored volumes had one copy until an administrator had run five commands.

## Decisions

| Question | Chosen | Lost |
|---|---|---|
| Who decides | The authority, which alone signs the map, so there is one decider and no election | Each primary for itself: it cannot see whether other servers are missing, and two would choose the same disk |
| With which certificate | The administrator file that `nelfs init` leaves on that host | Accepting the authority's server certificate on administrators' routes. It adds no trust, but a second rule to every route, and servers of 06d6d31 would refuse it |
| What proves a loss | No answer to the authority **and** a primary that has dropped the replica, in every survey | The authority's view alone: it would remove an in-sync standby that only it cannot reach |
| How time counts | The sum of the intervals between surveys, each capped, in memory | Wall time since the first miss: a paused authority would wake up and replace a server that it has missed twice. A restart of the authority now only delays a repair |
| The change | Prepare the directory, retire the lost replica in etcd, then swap both in one map | `remove-replica` and then `add-replica`: a failure in between leaves the volume unmirrored for good, and nothing would notice |
| The size of the copy | The used space of the primary's file system; a walk of the tree only if no disk has that much | The file system's figure alone: ten volumes on one large disk could never move to smaller ones |
| An unmounted disk | A marker file, written by `disk add` | Comparing device numbers, which change at a reboot |

A failed disk on a live server counts as a loss too, since that is the more common case.

## Gaps

- The loss of the authority itself is not repaired, since no map can be signed.
- If the authority dies between the retirement and the change of the map, and the lost server returns before it does, that
  replica stays retired. `status` then says to repeat `remove-replica`.
- Servers have no racks or sites, so a successor can share a power supply with its primary.

## Measurement

The standby of 1,000,000 empty files was killed, with a repair delay of 5 s and one caller. In one run, the copy began after 6.4 s and was in sync after 228 s. The slowest call took 0.53 s, and the replicas were identical.
Other tests kept its four CPUs busy; a first copy of as many files took 79 s without those. The copier creates files under one mutex. Beside servers of a higher priority it made only 1,400 files a second, and an earlier run was ended after 600 s.

## Tests

`test/deploy/repair_test.go` loses both original servers of a volume, one after the other, under one open file that is appended to.
It also checks that nothing changes while a disk is unmounted, two servers are missing, or the only current copy is away.
