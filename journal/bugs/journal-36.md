# journal-36: a partial partition causes no failover

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Workstations that cannot reach the primary time out. Without a majority of etcd, a restart of either replica fails the volume.

## Cause

Only the servers decide on a failover.

## Attempts

None yet: there was no time.

## Test

None yet.
