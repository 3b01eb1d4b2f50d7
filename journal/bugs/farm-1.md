# farm-1: a mount's first reconnection refreshed all open files at once

State: fixed

## Found by

`nelfs bench farm --phases open,browse,reread --open-files 2000 --fault kill`, with 4,000 mounts.

## Symptom

After the server's restart the mounts made 6.4 million lookups as fast as they could, and programs' reads ran at a quarter to half of their rate for 40 s. Every result was right.

## Cause

A pass over the open files is paced only if an earlier pass has ended in the same session. A client usually connects before its FUSE mount exists, so its first connection had no pass.

## Fix

`SetKernel` starts the pass if the connection is complete already. With 500 open files, a mount makes 28 lookups in the 2 s after a restart, instead of 501.

## Test

`TestKernelThatFollowsTheFirstConnectionIsRefreshed` in `internal/mount/client` fails without the fix.
