# core-1: attribute changes, truncations and overwrites that had returned were undone

State: fixed

## Found by

The core tester, in unreleased code.

## Symptom

`fchmod`, `fchown`, `ftruncate` or `fsetxattr` returns, and the server and the mount are killed within 10 ms. The change is gone. `futimens` was undone by half: the new atime stayed with the old mtime.

## Cause

These calls were [deferred](../deferred-changes.md) by design, like appends. The release promises that for writes only.

## Fix

Only a write that extends a file is deferred, as in the release. The cost is that of the release too: on a new file, `as` takes 7 flushes and not 2, `ld` 5 and not 3, `tar x` 4 and not 2, and `cp -a` 3 and not 2.

## Test

`TestEveryChangeButAnExtensionIsFlushed` in `test/flushcount`, `TestDeferredChangesRollBackToAPrefix` in `test/crash`, and `returned_attribute_change_is_undone.py`.
