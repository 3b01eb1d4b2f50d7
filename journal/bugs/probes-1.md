# probes-1: the probe of kernel stacks can read another thread's stack

State: fixed

## Found by

A failure of `TestProbeFindsTheFeaturesOfMainlineKernels` under the race detector on a busy machine.

## Symptom

`ShowsStacks` was false on a kernel that shows them. `nelfs doctor` would then warn, and `ReadKernelStack` would accept a partial stack.

## Cause

From reading: `CanReadKernelStacks` opened `/proc/thread-self/stack`, and the goroutine could move to another thread before it read the file. The stack of the first thread then lacks `proc_pid_stack`.

## Fix

The function locks its thread.

## Test

`TestStackProbeSurvivesMigration` failed without the fix.
