# mapping-12: with several `O_RDWR` readers, one load blocks for seconds

State: fixed

## Found by

The mapping tester.

## Symptom

Mounts that open a 16 MiB file `O_RDWR` only load from its mapping. The longest load took 14 to 17 s with 12 mounts and 71 s with 68. Before the fix of [mapping-1](mapping-1.md) it took 1.4 s with 12. No data is wrong.

## Cause

Every turn in the server's queue could last 0.4 s. A claim that a recall overlaps is void, and goes to the end of that queue after a backoff. A trace showed that this mostly hits a former owner: a grant recalls twice, and the second recall meets that owner's next claim.

## Fix

A claim that has waited more than 0.6 s now keeps its pages for only 1 ms, so one pass through the queue has about 1 s of long turns, whatever the number of mounts. A recall also waits 1 ms for the reply to a node's first claim again.

That lowered the longest load with 12 mounts from 13.4 s to about 5 s on an overloaded host. The rest came from void claims, each of which leaves a hold whose recall meets the next claim. A grant's reply now has the number of the last recall before it, and only a later recall voids the claim. The longest load was then 1.9 s, and 3.5 s while another cluster used the same four CPUs.

Letting a recall wait 50 ms for a claim's reply did not help, since that second recall precedes the grant.

## Test

`TestClaimThatWaitedForSeveralTenuresGetsNoExtension` and `TestRecallWaitsForReplyToFirstClaim` check the policy, and fail without it. `TestOnlyRecallBeforeGrantLeavesClaimValid` fails if every recall voids a claim.
