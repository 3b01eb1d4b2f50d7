# 13-17: the README named kernels that were never tested

State: fixed

## Found by

The first review of the release.

## Symptom

It said Linux 5.12, and the suites had run only on 6.18 and 7.3.

## Cause

No older kernel was at hand.

## Fix

`make test-kernels` boots 6.1 and 6.12, and the README names the tested kernels; see [old-kernels.md](../old-kernels.md).

## Test

`make test-kernels`.
