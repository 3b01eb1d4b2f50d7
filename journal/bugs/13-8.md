# 13-8: a mount's memory and descriptors grow without limit

State: fixed

## Found by

The first review of the release.

## Symptom

A walk of 96,000 files left 650 MiB of heap, and 10,000 blocked threads exhausted the descriptors.

## Cause

Workers, buffers and files of `/proc` had no bound.

## Fix

See [overload.md](../overload.md).

## Test

`TestMountFreesMemoryAfterWalk`, `TestBlockedThreadsGetRightAnswersFromBoundedResources`, `mount_memory_after_walk.py` and `descriptor_exhaustion.py`.
