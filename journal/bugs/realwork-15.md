# realwork-15: ctime changes at a failover

State: open

## Found by

The tester of real programs.

## Symptom

tar exits with 1: "file changed as we read it". Also reported as journal-41.

## Cause

A ctime cannot be set, so the replicas differ. The server would have to report logged values.

## Attempts

None yet: there was no time.

## Test

`tar_fails_across_failover.py`, which is expected to fail.
