# operator-22: verify says ok without a server fault

State: fixed

## Found by

The operator tester.

## Symptom

One slow call made `verify` report P1, P2 and P5 as `ok` instead of `untested`.

## Cause

Any call over 500 ms counted as an outage.

## Fix

Each mount now also looks up missing names, and an outage is a failed call or a common wait of those lookups. The workload's own calls cannot show it, since they wait for the other mount's recalls. The command stays independent of the file system, so it cannot tell a paused server from a restarted one.

## Test

`TestOnlyAStallOfBothMountsIsAnOutage` in internal/ops/verify checks the rule, and `verify_passes_without_server_fault.py` the command.
