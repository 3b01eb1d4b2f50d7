# sectors-1: Invalid sectors beyond the end of the log make a later torn write corrupt

State: fixed

## Found by

A tester of log format 2, with chains of 40 crashes on one log. If each power loss garbles one block of its write, 29 of 89 chains ended in a refusal, after 2,925 crashes in all. None lost a record.

## Symptom

The volume refuses to start with "the last batch ... is damaged", although that batch was never acknowledged and no power loss garbled more than one block. 06d6d31 drops such a batch, since its commit record does not cover it.

## Cause

A write is recognized as torn by a valid sector of an older write. `Open` rewrites only the two blocks of the end marker, so a block that was garbled or damaged further on stays invalid, the rest of a discarded batch included. If a torn write does not reach it, it counts as damage to that write.

## Fix

`Open` gives every invalid sector beyond the end marker the oldest `writeID`, and flushes that before the marker. It leaves the marker's own blocks alone: an older sector in the parity block would make a batch look torn whose repair is not durable yet.

## Test

`TestGarbledBlockOfAnEarlierPowerLoss` and `TestCrashDuringARepairKeepsTheBatch` in internal/storage/wal.
