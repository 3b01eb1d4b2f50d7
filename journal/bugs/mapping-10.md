# mapping-10: lock attempts that wait for a silent holder stop their mount's other locks

State: fixed

## Found by

The mapping tester.

## Symptom

With 64 threads polling the lock of a paused client, `flock` of an unrelated file took 2.9 s.

## Cause

The fix for [mount-11](mount-11.md) limits the attempts in flight, and counted those that the server had detached.

## Fix

An attempt stops counting after 250 ms, when it no longer has a slot. An unrelated lock then waits up to that long for every 32 pollers ahead of it.

## Test

`TestLockAttemptsLeaveSlotsForUnlocks` checks that further attempts start.
