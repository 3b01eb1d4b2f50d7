# loops-2: a pause storm took 10.8 s to drain, where 06d6d31 took 4

State: fixed

## Found by

`TestPauseStorm -full`, compared with 06d6d31.

## Symptom

Latency was normal again 10.8 s after the resume on 32 vCPUs. On 8, calls gave `ETIMEDOUT`.

## Cause

Reads pass waiting mutations, and each connection could queue all of its calls. Callers that alternate between the two therefore collected in the volume's queue, which then had 146,000 mutations.

## Fix

While 4,096 mutations wait, a connection that has four of them is not read. journal/pause-storm.md has the options and figures.

## Test

`TestCongestedVolumeThrottlesOnlyConnectionsWithManyWaitingMutations` in `internal/server`.
