# ci-6: `volume compare` fails when the standby reconnects

State: fixed

## Found by

A run of `.ci/run` on an overloaded machine, in `TestCatchUpAndVerifyDoNotTrustThePageCache`, and the tester of the upgrade.

## Symptom

The comparison ended with "context canceled".

## Cause

The primary drops a standby that is silent for 1.2 s. That ended its attachment, and the comparison with it.

## Fix

The comparison waits up to 30 s for the next attachment and starts again, at most twice. A failure with another cause is reported 2 s later.

## Test

`TestVerifyOutlastsAReconnection` in `internal/mirror/replica`.
