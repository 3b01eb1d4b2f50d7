# ci-4: a test counts the processes of other tests as leftovers

State: fixed

## Found by

A run of `.ci/run`, in `TestStartFollowsKillImmediately`.

## Symptom

"A dead mount was covered instead of detached": 9 items and not 6.

## Cause

`findLeftovers` lists each process whose arguments name the cluster's directory. Three were `umount` commands of other tests, which detach every inherited mount in a private namespace.

## Fix

It ignores `umount`, which the product never runs.

## Test

The tests of `test/cluster`.
