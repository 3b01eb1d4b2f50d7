# journal-18: a read-only mapping misses the stores of another client

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

It showed old data until their writeback, typically 30 s.

## Cause

See [realwork-11](realwork-11.md), which has the same cause.

## Fix

That of realwork-11.

## Test

`TestMappings/ReadOnlyMappingSeesStores`, and `read_only_mapping_stale.py`.
