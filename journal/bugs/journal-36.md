# journal-36: a partial partition causes no failover

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Workstations that cannot reach the primary time out. Without a majority of etcd, a restart of either replica fails the volume.

## Cause

Only the servers decide on a failover.

## Attempts

A failover at a workstation's request would let one faulty link move a volume away from all others, and back again if those cannot reach the standby. So another server relays that workstation's connection instead ([relay.md](../relay.md)).

The second symptom stays, as a limit of the design that the manual states ([mirroring.md](../../docs/guide/mirroring.md)). Without a majority of etcd, a replica cannot tell its peer's restart from a partition in which the peer takes over.

## Test

`partial_partition_has_no_failover.py` and `TestWorkstationReachesPrimaryThroughAnotherServer`.
