# ci-11: the tests of `nelfs verify` took 760 s

State: fixed

## Found by

A run of `.ci/run` beside other work.

## Symptom

The package passed, in 760 s where it takes 52 s.

## Cause

Each test unmounts its FUSE mounts and waits for their servers. Another process had made a mount namespace meanwhile, whose copy kept the connection for as long as it lived. `unshare -m sleep 25` during a test delayed it likewise.

## Fix

The test removes the mountpoint first, which detaches every copy.

## Test

The tests of `internal/ops/verify`.
