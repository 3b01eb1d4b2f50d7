# core-5: a slow client's large read or write locks the file for its whole transfer

State: open

## Found by

The core tester.

## Symptom

Beside a 256 MiB read or write at 50 Mbit/s, another client's append and `stat` each took 45 s.

## Cause

A locked read and an in-place write keep the inode lock while their data crosses the network, and each part renewed it.

## Attempts

A transfer gives up the lock if another call waits, it has spent 2 s in the network, and the rest would take 2 s more. A read's range is copied to memory, which serves the remaining parts. A write is undone, received into memory without the lock, and then made in place. Neither needs free disk space any more. The costs are the write's repeated parts, and one local copy under the lock.

All such buffers together get half of the available memory, and at most a quarter of the cgroup's limit. Beyond that, a write goes to a stage if twice its size is free. Otherwise the lock still lasts for the whole transfer, and the server logs that for a read. That case remains open: an atomic transfer needs either the lock or room for its bytes. Ending a read's lock without a copy would let any steady writer starve it. A read's copy on disk lost to [commands-4](commands-4.md).

## Test

`TestSlowReadIsAtomicAndYieldsItsLock` and `TestSlowWriteIsAtomicAndYieldsItsLock` in `internal/server` now run on a nearly full volume. `TestSlowReadKeepsItsLockWithoutMemory` asserts what remains. `slow_read_without_memory_blocks_file.py` shows an append that waits for over 40 s, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | error or delay | A slow client makes one read or write that exceeds half of the server's available memory | Others wait for that file until it ends | Smaller calls |
