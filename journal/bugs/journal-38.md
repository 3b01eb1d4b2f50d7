# journal-38: a call ignores signals during an outage

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

For up to 25 s. After its mount dies, git 2.39's `gc` spins for ever.

## Cause

Only a lock wait can be interrupted, since the outcome of any other call would be unknown.

## Attempts

A fatal signal now ends, within about a second, a stalled lookup, `stat`, open of an existing file, listing or `read`. The call's timer reads the thread's pending signals, since with io_uring the kernel can lose an INTERRUPT. The request stays in flight, so that its holds are released, and starts no outage.

So does a page fault, a `close`, an `fsync` and a mutation that has not been sent ([hard-mounts.md](../hard-mounts.md)).

A mutation that was sent still waits. The server may execute it until its deadline, and whoever reaps the process could otherwise see it take effect afterwards. So does a thread behind a kernel lock. A signal with a handler interrupts nothing, as on a local disk. git's loop is its own: it ignores the error of `readdir`.

## Test

`TestFatalSignalEndsReadsDuringAnOutage` and `TestFatalSignalEndsHardWait` in `test/fault`, and `signal_waits_for_paused_server.py`. `signal_waits_for_mutation.py` shows what remains.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | An outage | A mutation that was sent ignores fatal signals for up to 25 s, and a call that is queued behind another until that one ends | |
