# core-9: an 8 s outage fails writes to a file that another mount has mapped

State: fixed

## Found by

The core tester.

## Symptom

After an 8 s network outage, or during a 15 s pause of the pages' owner, another mount's `pwrite` gave `ETIMEDOUT`.

## Cause

Calls failed once the owner had been silent for 12 s. A client replaces a silent connection only after those same 12 s.

## Fix

The owner may be silent for 24 s, and the 20 s for its writeback do not end while it is silent. A call waits for other clients for up to 24 s instead of 22 s, except on mounts of the first release.

The cost: calls on a dead owner's files fail after 24 s instead of 12 s.

## Test

`TestPageOwnerOutlastsLongestOutage` in `internal/state/coherence`.
