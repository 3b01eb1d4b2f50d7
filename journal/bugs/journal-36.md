# journal-36: a partial partition causes no failover

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Workstations that cannot reach the primary time out. Without a majority of etcd, a restart of either replica fails the volume.

## Cause

Only the servers decide on a failover.

## Attempts

No code was tried. A failover at a workstation's request would let one faulty link move a volume away from all others, and back again if those cannot reach the standby. The standby could relay calls instead, which is a new feature. Without a majority of etcd, a replica cannot tell its peer's restart from a partition in which the peer takes over.

## Test

`partial_partition_has_no_failover.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Some workstations cannot reach the primary; a replica restarts while etcd has no majority | No failover, and calls time out | `nelfs volume switch` |
