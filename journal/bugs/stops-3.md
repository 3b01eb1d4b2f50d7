# stops-3: a stopping primary without a standby admits no connection during an undo

State: fixed

## Found by

The stop tester.

## Symptom

While a planned restart undid a large write for 36 s, a mount that connected to a mirrored volume without its standby got `ETIMEDOUT`. `nelfs status` called the served volumes unavailable.

## Cause

`service.stop` began by publishing `RoleWaiting`, for which `AdmitClient` does not answer.

## Fix

A volume that is not handed over keeps its role until the undos have ended. It admits no standby. It goes on recording its floor, so that it stops if another replica is forced; before, it served its existing connections without that check.

Cost: if an undo takes over 1 s while etcd is down, the stop takes up to 3 s longer.

## Test

`TestLonePrimaryAdmitsClientsDuringAnUndo` and `TestDeposedPrimaryStopsServingDuringAnUndo` in internal/mirror/failover, and `stopping_lone_primary_refuses_connections.py`.
