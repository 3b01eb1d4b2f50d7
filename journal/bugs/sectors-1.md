# sectors-1: Invalid sectors beyond the end of the log make a later torn write corrupt

State: open

## Found by

A tester of log format 2, with chains of 40 crashes on one log. If each power loss garbles one block of its write, 29 of 89 chains ended in a refusal, after 2,925 crashes in all. None lost a record.

## Symptom

The volume refuses to start with "the last batch ... is damaged", although that batch was never acknowledged and no power loss garbled more than one block. 06d6d31 drops such a batch, since its commit record does not cover it.

## Cause

A write is recognized as torn by a valid sector of an older write. `Open` rewrites only the two blocks of the end marker, so a block that was garbled or damaged further on stays invalid, the rest of a discarded batch included. If a torn write does not reach it, it counts as damage to that write.

`Open` could give every invalid sector outside the replayed batches an older `writeID`, and flush that before the end marker.

## Test

`TestGarbledBlockOfAnEarlierPowerLoss` in internal/storage/wal asserts the refusal.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A power loss tears a write of the log over blocks that an earlier fault has garbled | The volume refuses to start, although no acknowledged call is lost | Create the `discard-batch` file that the error names |
