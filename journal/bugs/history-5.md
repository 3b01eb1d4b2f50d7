# history-5: a retransmitted call returns before the other clients have refreshed

State: fixed

## Found by

The history tester.

## Symptom

After one connection reset during an append or a rename, another client's `sendfile` was short, or its `..` was the old parent.

## Cause

Only the first execution knew what had changed, so the duplicate replied at once.

## Fix

The recalls of a mutation are kept with its slot, and each retransmission waits for them. The script finds neither symptom.

## Test

`TestRetransmittedAppendWaitsForRefresh` in `test/fault` fails if the duplicate does not wait.
