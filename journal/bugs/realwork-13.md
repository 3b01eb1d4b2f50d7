# realwork-13: a read above 1 MiB is torn on XFS

State: open

## Found by

The tester of real programs.

## Symptom

78 of 205 reads of 4 MiB mixed two writes.

## Cause

Each fragment of the read was a call of its own.

## Attempts

A large read is one atomic call; see [large-files.md](../large-files.md). Two ways in which it still tore are closed:

- A read of 4 MiB or more answered its first fragments while the others arrived, so a restart or a pause of 5 s could end its lock in between. The mount now fetches all of it first. That also ends the short count after a late error. The cost is the overlap of the transfer with the kernel's copy, and a killed reader waits for the whole transfer.
- The mount dropped the rest of a read if its caller sent no request for a second. That explains the torn reads of 3 MiB that a fault check once saw. It now keeps the rest while the thread is in the same system call, unless another read waits for that memory.

A write can still land between two fragments where the mount cannot tell that they belong to one call: without BPF, from io_uring or a 32-bit program, in a `readv` of more than 64 buffers, and across a live upgrade. A FUSE READ names neither its system call nor that call's size (`fuse_send_read`).

## Test

`TestLargeReadSeesEachWriteWholeOrNotAtAll`, `TestLargeReadIsAtomicAcrossAPauseOfItsCaller`, `TestLargeReadIsAtomicAfterLosingItsLock` and `large_read_is_torn.py`. The third replaces two tests of the removed streaming. `TestReadOfManyBuffersIsSeveralCalls` asserts what remains. `readv_of_many_buffers_is_torn.py` shows the torn `readv`, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | wrong answer | A read above 1 MiB comes from io_uring or a 32-bit program, spans `nelfs upgrade`, or runs without BPF; a `readv` has over 64 buffers | It can mix two writes, also on XFS | A lock |
