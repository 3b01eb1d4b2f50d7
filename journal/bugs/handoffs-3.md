# handoffs-3: after an upgrade, a call gets the ENOENT of its thread's previous call

State: fixed

## Found by

The tester of clients and in-place upgrades. It was never released.

## Symptom

A thread polled a directory until another client renamed it. After `nelfs upgrade`, its `access` of a file below the new name gave `ENOENT`, in 20 of 20 threads.

## Cause

That of [writes-1](writes-1.md), in `deferredFailures`: the successor had no system call ID, and took a call with equal registers for the one that had ended.

## Fix

The predecessor exports no state of a thread that has entered another system call. It also exports each ID with the ID of its BPF map, and a successor that shares the map uses it. That covers a thread that makes no system call until the handoff.

## Test

`TestDeferredFailureEndsWithItsCallAcrossHandoff` fails without the ID. `upgrade_repeats_failure_of_earlier_call.py` passes.
