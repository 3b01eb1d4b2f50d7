# journal-5: Damage to the last log batch drops acknowledged calls

State: fixed

## Found by

A review of the journal. The storage tester reproduced it.

## Symptom

After a power loss and one flipped bit in the last batch, the volume served without an fsynced write, unless a client that had seen it connected.

## Cause

Nothing followed the last batch to prove that it was durable, so damage looked like a torn write.

## Fix

A parity block, written with each batch, repairs damage within any one 4 KiB block.

For more damage, each batch is followed by a commit record in a file of its own, which is durable before any reply. Recovery refuses a log that ends before it. A damaged commit record is accepted only if the ring itself shows that no later batch was written. The format stays version 1.

Cost: a second write and device flush in each flush of the log. On a loaded machine, a lone commit took 805 and 893 µs beside a bare flush of 572 and 620 µs; before, it took 196 and 249 µs beside 270 and 273 µs. With 1,024 callers, and with records of 1 MiB, the difference was within the noise.

Options that lost: an end marker in the ring lies next to the batch, so one burst of damage takes both. A commit record that the reply does not wait for leaves the same loss for a moment. Refusing every torn tail breaks recovery after an ordinary power loss.

Version 2 of the log has replaced the commit record by sectors that name their write; see [one-write-commit.md](../one-write-commit.md). The commit record is only read, in logs of version 1.

## Test

`TestDamageNeverDropsAnAcknowledgedBatch`, `TestDamageNeverDropsAnAcknowledgedBatchOfVersion1` and `TestOneDamagedBlockOfTheLastBatchIsRestored` in internal/storage/wal. `TestDamagedLastRecordIsRestored` and `TestCorruptLastRecordIsRefused` in test/diskfault; the latter replaces a test that expected the start to succeed. Two tests of torn tails now restore the earlier commit record, as a crash during the batch's write leaves it.

Reviewed by a developer who did not write it: the replacement is stricter, and `TestRolledBackDiskIsRefused` still detects an ignored witness; test/crash has no crash point at the commit record, which only package wal covers.
