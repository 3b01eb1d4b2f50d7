# replicas-3: Three coordinators with old data name no working remedy

State: fixed

## Found by

The tester of the mirror's fixes.

## Symptom

After `coordinator_directory` was restored on all three, no etcd started. The manual said to run `force-primary`, which failed, and `status` said to start coordinators that were running.

## Cause

Since [journal-11](journal-11.md), each member detects its own rollback and waits. That is the safe result, and `coordinator recover` ends it, but neither `status` nor the manual said so.

## Fix

A member with old data names that command in its error, which `status` shows. The manual's table has the case. Founding a new etcd by itself lost, since it would erase data without the operator's word.

## Test

`TestThreeOldMembersNameTheirRemedy` in internal/mirror/coordinator, and `three_old_coordinators_found_no_etcd.py`.
