# journal-34: calls can fail in an outage of less than 22 s

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Within seconds of another outage, after 17 s, or 12 s on an overloaded client.

## Cause

The mount can only estimate when a system call began, and errs on the early side.

## Attempts

Reproduced with pauses of 4.5 s and 21 s, a second apart. Until a scan of all threads has run, a newly seen call may have been queued in the kernel since the first pause, and is dated back to it. Erring the other way breaks the 30 s bound, which is the stronger promise.

Only the true start decides both. The BPF program could store it, but mounts of different versions share that program and its map. That was not built.

## Test

`second_outage_fails_calls_early.py` shows the bug.
