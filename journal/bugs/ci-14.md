# ci-14: three tests of test/deploy timed out together

State: open

## Found by

A run of `.ci/run`.

## Symptom

`TestMountRefusesAnotherVolumeOfTheSameName` and `TestRevocationReachesServerThatJoinsLater` failed after 33 s, with a server that did not answer a command. In `TestTwoServersFailOverThroughExternalEtcd` an append gave `EIO`.

## Cause

Inferred: the machine's disk stalled for about 30 s. The kernel's log has a gap of 22 s there, the load average rose above 200, and `test/history` took 33 s longer than usual. What stalled the disk is not known.

## Attempts

With the tests' directory on a loop image that was frozen for 31 s, the first two failed after 32 s with "context deadline exceeded", as the first had. The third did not fail in two such runs. An explicit error is the promised result of a hung disk, so no limit was changed. Keeping these hosts on tmpfs would remove the dependency, but most other suites share it.

## Test

Those tests.
