# limits-12: reads from another client crash a mount that has the file mapped

State: fixed

## Found by

The limits tester.

## Symptom

A mount that wrote to a file with a large dirty mapping, while another read it, died at 10,000 threads.

## Cause

An invalidation abandoned its pass, which kept a thread in the kernel, at every event on the file, such as the end of a write.

## Fix

Only a READ that the pass does not skip yet ends it. The script's mount now peaks at 38 threads.

## Test

`TestOnlyNewReadEndsInvalidationPass` fails if any event ends the pass.
