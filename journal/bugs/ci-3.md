# ci-3: Coordinators that join etcd at the same time fail each other's start

State: fixed

## Found by

A run of CI, at a load average above 300.

## Symptom

`cluster up --replicas 2` timed out. Both joining members kept exiting with "member count is unequal" or "incompatible with current running cluster".

## Cause

A joining etcd exits unless the membership that it fetches equals the one on its command line. Each retry removed its learner and added another, which failed the other coordinator's start, whose retry did the same. Only the first 3 s after a server's start were serialized.

etcd also listens for peers before it bootstraps, and answers only afterwards. Two joining members each waited 6 to 10 s for the other's `/members`, `/version` and `/downgrade/enabled`, which widened that race. The founder waited as long for their versions before it decided the cluster's, and until then every join is "incompatible".

## Fix

A retry keeps the learner that it has added, as long as no process has created a log for it. The relay refuses peer connections until the process reports that it serves them.

## Test

`TestFailedJoinsDoNotChangeTheMembership` and `TestBootstrappingMemberRefusesItsPeers` in `internal/mirror/coordinator`.
