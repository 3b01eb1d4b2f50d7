# kernels-ci-1: `make test-kernels` does not pass whole

State: open

## Found by

The long runs of [old-kernels.md](../old-kernels.md#starved-guests).

## Symptom

The annotation and conformance suites pass on 6.1 and 6.12. The permission and program suites have had no complete run. `TestRootInUserNamespaceOverridesOnlyItsOwnFiles` failed in its set-up in both of its runs on 6.12, and also failed on 6.1:
`nelfs cluster up --replicas 2` timed out before etcd had a majority.

## Cause

Not traced. The set-up starts three etcd members, and joining them took about a minute in another emulated run, where the command waits 30 s.

## Attempts

With two emulated CPUs on two of their own, the other tests that had timed out in starved guests were run again. `TestLocalSocketsRefuseConfinedRoot` passed on both kernels, and ccache, rsync and python on 6.12.
`TestRevocationBypassesSSSDCache` passed on 6.1 too.

## Test

`SUITES=test/permission TEST_FLAGS=-test.run=RootInUserNamespace scripts/test-kernels 6.12`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | Linux 6.1 or 6.12 | The permission and program suites have not passed whole there. A mirrored cluster starts too slowly in the emulator | |
