# writes-2: a stopping server misses revocations while it undoes a large write

State: open

## Found by

The write tester. The partial fix of [volumes-6](volumes-6.md) caused it.

## Symptom

After `SIGTERM` during a 112 MiB overwrite on a slow disk, a revoked host read for 35 s. `host revoke` exited with 1 and named that server.

## Cause

`SIGTERM` ends the control server and the following of the map and revocations before `manager.Close`, which now serves calls until `EndLargeWrites` returns.

## Attempts

None; there was no time. Those three should end after `manager.Close`.

## Test

`stopping_server_serves_revoked_host.py`, an expected failure.
