# status-1: `status` calls a volume ok while etcd has no majority

State: fixed

## Found by

A tester's lead, which the mirror's developer reproduced.

## Symptom

With two of three coordinators dead, a mirrored volume was `ok`, which the manual defines as a standby that can take over.

## Cause

The state depended only on whether the replicas were in sync.

## Fix

The volume is `degraded` if its standby reports an error, which also covers an external etcd, or if no majority of the coordinators answers the command. An election alone changes nothing.

## Test

`TestVolumeWithoutAnEtcdMajorityIsDegraded` in internal/ops/admin, and `status_ok_without_etcd_majority.py`.
