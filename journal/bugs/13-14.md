# 13-14: an answer can outlive its system call

State: fixed

## Found by

The first review of the release.

## Symptom

An identical later call could get a forwarded answer that was up to 1 s old.

## Cause

The mount could not see where a system call ends.

## Fix

A BPF program tells it; see [system-call-boundary.md](../system-call-boundary.md).

## Test

`TestIdenticalCallTakesNoStepOfEarlierCall` and `TestStickyCheckUsesNoModeOfEarlierCall`.
