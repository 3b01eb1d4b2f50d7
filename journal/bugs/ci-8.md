# ci-8: TestFailoversDuringRandomSequences reached no crash point in two minutes

State: open

## Found by

A run of `.ci/run` beside the long reproductions, on ext4 with one worker.

## Symptom

"The workers make no progress". No call failed, and the workers ended normally afterwards.

## Cause

Unknown. The chosen replica did not take its up to 2,000 steps. At a load average of 56 one worker makes about 35 calls a second, so a starved run is possible. So is a standby whose catch-up kept failing before its first step.

## Attempts

Ten further runs of several minutes with other seeds had no round above 16 s. The failure now prints the victim and the standby's status.

## Test

That test.
