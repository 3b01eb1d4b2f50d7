# reading-2: force-primary is accepted while the in-sync replica recovers

State: fixed

## Found by

A developer who read the code.

## Symptom

With `--accept-data-loss`, a stale replica became the primary, although the other server was running and about to serve every acknowledged call.

## Cause

A replica reports that it is in sync only after its recovery, and the command took the missing report for a stale copy.

## Fix

The status has `is_opening` until then. The command waits up to 15 s for that to end on the other server, and then refuses. A server of the first release does not report it.

## Test

`TestStaleReplicaIsNotForcedWhileTheOtherRecovers` in test/cluster.
