# writes-2: a stopping server misses revocations while it undoes a large write

State: fixed

## Found by

The write tester. The partial fix of [volumes-6](volumes-6.md) caused it.

## Symptom

After `SIGTERM` during a 112 MiB overwrite on a slow disk, a revoked host read for 35 s. `host revoke` exited with 1 and named that server.

## Cause

`SIGTERM` ended the control server and the following of the map and revocations before `manager.Close`, which serves calls until `EndLargeWrites` returns.

## Fix

Those three end after `manager.Close`. A closing manager starts no volume, and refuses `switch` and `force-primary`, which would have waited for its exit. `Configure` still waits for a volume that the map removes. Skipping it lost, since the server would confirm the removal of a volume that it still serves.

## Test

`TestStoppingServerAppliesRevocations` in test/deploy, `TestClosingManagerStartsNoVolume` and `TestRemovalDuringCloseWaitsForTheVolume` in internal/mirror/failover, and `stopping_server_serves_revoked_host.py`.
