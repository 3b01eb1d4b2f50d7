# ci-8: TestFailoversDuringRandomSequences reached no crash point in two minutes

State: fixed

## Found by

A run of `.ci/run` beside a second one and the long reproductions, on ext4 with one worker.

## Symptom

"The workers make no progress". No call failed, and the workers ended normally afterwards.

## Cause

The test required up to 2,000 steps within two minutes, which is a limit on speed. One worker makes about 50 steps a second on half a CPU. At nice 8 beside seven busy loops on one CPU, the same subtest failed with the same message, after 185 calls and 1,172 steps, with the standby following. The failed run itself did not record its steps.

## Fix

The two minutes now count from the victim's last step. Steps of a standby that is not in sync do not count, so a catch-up that never ends still fails the test. The same starved run then passed in 197 s. `TestCrashesDuringRandomSequences` had the same limit, which may explain [journal-7](journal-7.md).

## Test

Those two tests.

Reviewed by a developer who did not write it: it is as strict but for speed, since each step that counts as progress also brings the crash point nearer.
