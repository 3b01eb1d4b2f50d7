# journal-11: An etcd member's rolled-back disk can go undetected

State: open

## Found by

The reader of the journal and the documents.

## Symptom

Inferred, not reproduced. While coordinator B is down, A and C record that a standby was dropped. Then C goes down, A returns with a disk from before that, and B returns. A and B have the old record, so the stale standby can take over if its primary is down too.

## Cause

No running machine knows of the lost writes.

## Attempts

For A and B, this is the same state as if C had failed first and nothing had been written. So the only fix is that a restarted member waits for both others, and then a single dead coordinator and one restart would stop every failover. The documented majority would no longer be enough, so it was not done. A mount that has seen the lost calls still stops the stale replica when it connects.

## Test

None. `TestMemberWithAnOldOrEmptyDiskDoesNotVote` in internal/mirror/coordinator has the cases that are detected.
