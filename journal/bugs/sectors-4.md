# sectors-4: A garbled block during the recovery from another makes the log corrupt

State: open

## Found by

The chains of crashes of [sectors-1](sectors-1.md), after its fix. With one garbled block at each power loss, 58 of 256 chains ended in a refusal, after 9,112 crashes in all. Each refusal followed an interrupted `Open`. None lost a record.

## Symptom

The volume refuses to start with "the last batch ... is damaged", although that batch was never acknowledged and no power loss garbled more than one block.

## Cause

`Open` writes both blocks of the end marker at once. If one is invalid already, and a power loss garbles the other before the first is written, neither has a valid sector. Writing and flushing the invalid block first would avoid that case.

## Test

`TestGarbledBlockDuringTheRecoveryFromAnother` in internal/storage/wal asserts the refusal.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | A device garbles a block of the log at a power loss, and another at a second one during the recovery | The volume refuses to start, although no acknowledged call is lost | Create the `discard-batch` file that the error names |
