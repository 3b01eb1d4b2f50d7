# mount-3: an outage of 30 s discards a live client's stores, and its later ones

State: fixed

## Found by

The mount tester, and independently the history and real-work testers.

## Symptom

After a server outage of 32 s that ended no session, a mapping showed its old bytes, and later stores were dropped too.

## Cause

A lost connection drops all pages. Their writeback timed out like any call, the kernel called the pages clean, and the handle's `Writer` refused every later writeback.

## Fix

The client copies each written-back page into a queue for its file, and repeats the write until the server answers. After the first timeout the kernel's WRITE succeeds. Every later call on the file, a recall of its pages and the release of its holds wait for the queue, so `msync` and `close` still fail during the outage. An upgrade carries the queue.

| Option | Why it lost |
|---|---|
| A WRITE that never times out | `msync`, `close`, `munmap` and `read` wait for it in the kernel, beyond the 30 s of a call |
| Fail the WRITE, and keep the copy | The kernel reports that error later, when nothing has been lost |
| Keep owned pages on a lost connection | They must go before the lease ends anyway. So a fault during a long outage still gives `SIGBUS` |

Cost: two more copies of each page, and memory for the dirty pages during an outage.

## Test

`TestStoresSurviveOutageBeyondCallTimeout` failed without the fix. `TestWritebackOutlastsOutage`, `TestLossOfAcknowledgedPagesIsReported` and `TestSuccessorWritesAcknowledgedPages` cover the queue.
