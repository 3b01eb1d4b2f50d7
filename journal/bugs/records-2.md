# records-2: after an outage, every call waits for all failed unlocks, sent one at a time

State: fixed

## Found by

The tester who recorded histories.

## Symptom

A process with 900 locked files exited during an outage. Over a round trip of 40 ms, the next `stat` of another file took 42 s.

## Cause

Since [links-1](links-1.md) each answer waits for the failed unlocks, which were repeated in series.

## Fix

They are sent 64 at a time. That `stat` now takes 1.3 s. The wait still grows with their number.

## Test

`failed_unlocks_block_mount.py`.
