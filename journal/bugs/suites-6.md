# suites-6: large writes keep a slow catch-up from ending

State: fixed

## Found by

`large_writes_starve_catch_up.py`, beside twelve other scripts on four CPUs.

## Symptom

With eight writers of 64 MiB, the standby was not in sync after 90 s. It was as soon as they stopped.

## Cause

The failed run left no trace of its rounds, so this is from runs with a log line for each. Under the limit, a round has one to three such writes. Its length then varies by far more than a tenth, and rarely falls below 550 ms.
The standby asked for a pause only after a short round or three steady ones, and only that request made the primary hold large writes back.

## Fix

After 30 s under a limit, each round holds them back while a pause could not copy them, unless the standby is scanning or behind. [catch-up-pacing.md](../catch-up-pacing.md) has the measurements.

## Test

`TestStalledCatchUpWithUnevenRoundsHoldsLargeWritesBack` in `internal/mirror/replica` checks the standby's requests, and `TestEarlyHoldDoesNotProlongTheWaitForAPause` in `internal/storage/mirroring` the hold. The script shows the bug only on an overloaded machine.
