# replicas-5: a relayed mount fails calls in an outage of 20 s

State: fixed

## Found by

The tester of the replicas.

## Symptom

After a restart of 20.2 s, six of eight relayed mounts gave `ETIMEDOUT`. Without the partition, none did.

## Cause

One failed dial through the relay ends the detour. The pause between searches then doubles while the server is down, up to a minute, and nothing shortens it when the server returns.

## Fix

While a server was last reached through a relay, the pause between searches stays at 1 s, and a hanging direct dial starts one at once.

## Test

`TestRelayedServerIsReachedSoonAfterAnOutage` in `internal/cluster/relay`, and `relayed_mount_times_out_in_short_outage.py`.
