# journal-38: a call ignores signals during an outage

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

For up to 25 s. After its mount dies, git 2.39's `gc` spins for ever.

## Cause

Only a lock wait can be interrupted, since the outcome of any other call would be unknown.

## Attempts

None yet: there was no time.

## Test

`signal_waits_for_paused_server.py`, which is expected to fail.
