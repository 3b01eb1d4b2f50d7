# 13-18: checks were loosened

State: open

## Found by

The first review of the release.

## Symptom

Mirrored simulation seeds were not compared, a panic counted as a detected bug, and an injected bug could stop applying unnoticed.

## Cause

Each was a way around a failing test.

## Attempts

The first and the last are restored. A panic still counts as a symptom for some injected bugs in `test/fault` and `test/mirror`.

## Test

`TestSeedDeterminesTrace` and `TestInjectedBugsApply`.
