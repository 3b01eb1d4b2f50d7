# ci-25: another test's mount namespace kept a file's mountpoint

State: fixed

## Found by

`TestSubmounts/RenamedFileMountpoint`, in a run of `.ci/run`.

## Symptom

After the unmount, the file's old name gave `ENOMEM` for `ENOENT`.

## Cause

A mount namespace that any process creates during the test keeps a copy of its bind mount. The file is then still a mountpoint, whose old name gives an error by design. Starting `unshare --mount sleep 5` at that point gave the same failure. Which process did so in that run is not known; several packages create namespaces.

## Fix

`make test` runs each test binary in its own mount namespace (`scripts/isolate-test`). The test is unchanged.

## Test

That test.
