# replicas-6: the drain of a primary of 06d6d31 leaves one copy

State: fixed

## Found by

The tester of the replicas.

## Symptom

The volume is `degraded` from the start of the drain to its end. When the replica that stays is killed meanwhile, calls give `ETIMEDOUT`, and no other replica has the calls since the start.

## Cause

`startReplacement` makes the replica that stays the primary without `Survey.CheckSwitch`, which `volume switch` calls. A server of 06d6d31 cannot be the standby of format version 5.

## Fix

Both switches of a replacement call `CheckSwitch`, so the command refuses, and says to upgrade that server.

## Test

`drain_of_release_server_leaves_one_copy.py`.
