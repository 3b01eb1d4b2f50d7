# suites-7: permission tests fail in the emulated kernels

State: fixed

## Found by

`make test-kernels` on 6.1. Both causes are in the tests.

## Symptom

`TestRevocationAndSharedMappings` got `ENODEV` from `mmap`. In `TestRevocationBypassesNSCDCache`, `nelfs identity` did not find its `admin.toml`.

## Cause

Mounts on 6.1 refuse shared mappings, as [kernels.md](../../docs/reference/kernels.md) says. The name service's mount namespace lacked `/tmp`, which is a file system of its own in a guest.

## Fix

On such a kernel the first test requires that refusal and skips the rest, as the conformance suite does. The namespace has `/tmp`.

## Test

The same.
