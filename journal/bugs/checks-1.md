# checks-1: a snapshot lacks the writes whose replay is awaited

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

Twenty appends returned, and the server was killed. A snapshot that was taken after the restart, and before the writer's replay, had 110 bytes of the file. The volume had all 200.

## Cause

Recovery cuts the file back to its mark. Every call on it waits for the replay, but `PauseTree` does not.

## Fix

A snapshot waits up to 23 s for the awaited replays, and then fails and names the hosts. Ending the replay, as a call does, would lose the writes of a mount that is only cut off.

## Test

`snapshot_lacks_replayed_writes.py`.
