# ci-9: TestUsageShowsARemovedFile saw the space a moment late

State: fixed

## Found by

A run of the short packages on three shared CPUs.

## Symptom

`statfs` after the last release showed one free block in place of 8 MiB.

## Cause

The server runs in the test's process, where other tests start `mkfs`. A forked child has a copy of every descriptor until its `execve`, so the last close was the child's. In a loop the orphan was always gone, and the space followed within 7 ms. That happened in 1 of 96 runs, and in 7 of 96 beside three loops of `/bin/true`.

## Fix

The test runs before the parallel ones. A real server forks only for `identity = "directory"`; `statfs` can then lag by as much, and a write still waits for the space.

## Test

That test.

Reviewed by a developer who did not write it: it is as strict.
