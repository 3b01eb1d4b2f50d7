# journal-5: Damage to the last log batch drops acknowledged calls

State: open

## Found by

A review of the journal. The storage tester reproduced it.

## Symptom

After a power loss and one flipped bit in the last batch, the volume served without an fsynced write, unless a client that had seen it connected.

## Cause

Nothing follows the last batch to prove that it was durable, so damage looks like a torn write.

## Attempts

Damage within any one 4 KiB block is now repaired. Each batch is written with a parity block, in the same write and flush, and the next batch overwrites that. The format stays version 1. Cost: 4 KiB more in each write of the log.

Damage to two or more blocks of the last batch and its parity is still taken for a tear. Only a second flush before each reply could tell them apart, or a refusal to start after every torn write.

## Test

`TestOneDamagedBlockOfTheLastBatchIsRestored` in internal/storage/wal, and `TestDamagedLastRecordIsRestored` in test/diskfault. `TestCorruptLastRecordIsDetectedAsARollback` shows what remains. It and three tests of torn tails now damage the parity block too.
