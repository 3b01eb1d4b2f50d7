# replicas-5: a relayed mount fails calls in an outage of 20 s

State: open

## Found by

The tester of the replicas.

## Symptom

After a restart of 20.2 s, six of eight relayed mounts gave `ETIMEDOUT`. Without the partition, none did.

## Cause

One failed dial through the relay ends the detour. The pause between searches then doubles while the server is down, up to a minute, and nothing shortens it when the server returns.

## Test

`relayed_mount_times_out_in_short_outage.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | A server that a mount reaches only through a relay is down for about 15 s or more | Calls can time out, for up to a minute after its return | Repair the network before a restart, or use a hard mount |
