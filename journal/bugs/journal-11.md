# journal-11: An etcd member's rolled-back disk can go undetected

State: open

## Found by

The reader of the journal and the documents.

## Symptom

While coordinator B is down, A and C record that a standby was dropped. Then C goes down, A returns with a disk from before that, and B returns. A and B have the old record, so the stale standby can take over if its primary is down too.

## Cause

No running machine knows of the lost writes.

## Attempts

A member now copies its generation into the directory of witnesses, as volumes do since [journal-4](journal-4.md). That reveals a restored `coordinator_directory`, and a restored disk of its own, without any other member. It costs one more synced file every 2 s. If two members are restored, etcd waits for `coordinator recover`.

It remains if the witness goes back too, as with a whole machine, or the system disk that has both by default. For A and B, that is the same state as if C had failed first and nothing had been written. So the only fix is that a restarted member waits for both others, and then a single dead coordinator and one restart would stop every failover. The documented majority would no longer be enough, so it was not done. A mount that has seen the lost calls still stops the stale replica when it connects.

## Test

`TestRollbackIsUndetectedWithoutAMemberThatSawMore` in internal/mirror/coordinator shows the lost write. `TestWitnessRevealsARollbackThatNoMemberHasSeen` and `TestMemberWithAnOldOrEmptyDiskDoesNotVote` have the cases that are detected. `rolled_back_coordinator_promotes_stale_standby.py` shows the stale standby that takes over, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A coordinator's data and its system disk go back in time while a second is down, and then the third and the primary fail | A stale standby can take over | Erase a restored `coordinator_directory` |
