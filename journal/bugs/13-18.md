# 13-18: checks were loosened

State: fixed

## Found by

The first review of the release.

## Symptom

Mirrored simulation seeds were not compared, a panic counted as a detected bug, and an injected bug could stop applying unnoticed.

## Cause

Each was a way around a failing test.

## Fix

Seeds are compared again, and `make test` checks that each injected bug applies. A job reports a failed call by a panic with its errno. Only the errnos of a repeated or lost mutation now count: `EEXIST`, `ENOENT` and `ENOTEMPTY`, and a wrong size of its unlinked file. A timeout or a crash does not. The seven runs that use this pattern each showed one of them.

## Test

`TestSeedDeterminesTrace`, `TestInjectedBugsApply` and `make test-injected-bugs`.

Reviewed by a developer who did not write it: the patterns accept a subset of the former panics, so they are stricter.
