# links-2: a primary with a frozen disk does not fail over

State: fixed

## Found by

The tester of the core, by reading.

## Symptom

On a mirrored volume that had been idle for some seconds, a create, `mkdir` or `rename` gave `ETIMEDOUT` after the primary's disk was frozen, although the standby was in sync.

## Cause

A primary stops if its log write hangs while the standby's has ended. These calls block on the file system before their log write. After a recent change, the record of the background sync hid that.

## Fix

While a mirrored volume has made no progress for 1.5 s, it logs an empty record each second. The calls then return after about 5 s. Stopping on the lack of progress alone lost: one long call, such as freeing a huge file, would cause a failover.

## Test

`frozen_primary_never_fails_over.py` and `TestPrimaryWithAHungCallKeepsWritingItsLog`.
