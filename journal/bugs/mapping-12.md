# mapping-12: with several `O_RDWR` readers, one load blocks for seconds

State: open

## Found by

The mapping tester.

## Symptom

Mounts that open a 16 MiB file `O_RDWR` only load from its mapping. The longest load took 14 to 17 s with 12 mounts and 71 s with 68. Before the fix of [mapping-1](mapping-1.md) it took 1.4 s with 12. No data is wrong.

## Cause

Every turn in the server's queue could last 0.4 s. A claim that a recall overlaps is void, and goes to the end of that queue after a backoff. A trace showed that this mostly hits a former owner: a grant recalls twice, and the second recall meets that owner's next claim.

## Attempts

A claim that has waited more than 0.6 s now keeps its pages for only 1 ms, so one pass through the queue has about 1 s of long turns, whatever the number of mounts. A recall also waits 1 ms for the reply to a node's first claim again.

On an overloaded host, the longest load with 12 mounts fell from 13.4 s to between 4.9 and 5.7 s (three runs). Without any long turns it was 1.5 s. Void claims remain, so the script, whose limit is 5 s, still fails in most runs. Two mounts load as fast as before.

Letting a recall wait 50 ms for a claim's reply did not help, since that second recall precedes the grant.

## Test

`TestClaimThatWaitedForSeveralTenuresGetsNoExtension` and `TestRecallWaitsForReplyToFirstClaim` check the policy, and fail without it.
