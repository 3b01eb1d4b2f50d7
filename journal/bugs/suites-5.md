# suites-5: a test missed its injected bug in one run of four

State: fixed

## Found by

`make test-injected-bugs`: no test failed with "write keeps capabilities".

## Symptom

With that bug, `TestWritebackOfOnePage` passed 7 of 18 times on one file system.

## Cause

The test needs one page on the disk before the power loss. It wrote the page back without flushing the device, so the volatile write cache dropped it in half of the runs. Recovery then rewrote the page, which hid the bug.

## Fix

The test writes the page back before the flush of the log, which flushes the device.

## Test

The same. With the bug it now fails in each run, on ext4 and on XFS.
