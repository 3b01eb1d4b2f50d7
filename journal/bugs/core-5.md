# core-5: a slow client's large read or write locks the file for its whole transfer

State: open

## Found by

The core tester.

## Symptom

Beside a 256 MiB read or write at 50 Mbit/s, another client's append and `stat` each took 45 s.

## Cause

A locked read and an in-place write keep the inode lock while their data crosses the network, and each part renewed it.

## Attempts

A transfer now gives up the lock if another call waits, it has spent 2 s in the network, and the rest would take 2 s more. A write is undone and staged. A read's range is copied to a file without a name, which serves the remaining parts. Ending the read's lock without a copy lost, since it would tear the read. The costs are the write's repeated parts, and one local copy under the lock.

Both need twice the transfer's size of free space, so that they cause no `ENOSPC`. On a fuller volume the lock still lasts for the whole transfer. That case remains open.

## Test

`TestSlowReadIsAtomicAndYieldsItsLock` and `TestSlowWriteIsAtomicAndYieldsItsLock` in `internal/server`.
