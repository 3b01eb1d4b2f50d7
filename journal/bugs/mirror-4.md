# mirror-4: A catch-up trusts the pages of a failed writeback

State: fixed

## Found by

The mirror tester.

## Symptom

After a passing write error on the standby, the pair was in sync and `volume compare` found no difference. After a failover and a power loss, both replicas had zeros.

## Cause

A failed writeback leaves clean pages that the disk lacks. The next catch-up, and `volume compare`, computed their digests from those pages.

## Fix

The copy drops a file's cached pages before it first uses the file. It starts from a synced tree, so no such page is dirty. On ext4 the dropped range can then give EIO, which at first made every attempt fail; the copy empties such a file and copies it again. `volume compare` reads with `O_DIRECT` on both servers: dropping pages there would empty the primary's cache. Cost: both read from the disk even if the data is cached.

## Test

`TestCatchUpRewritesDataAfterAWriteError` and `TestCatchUpAndVerifyDoNotTrustThePageCache` in `internal/mirror/replica`.
