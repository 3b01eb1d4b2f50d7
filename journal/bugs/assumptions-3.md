# assumptions-3: a mount starts with FUSE sysctls that break it

State: fixed

## Found by

A review of what the code assumes about other software.

## Symptom

A mount started whatever `/proc/sys/fs/fuse` had, and `nelfs doctor` did not read it. The effects below come from the kernel's source, and were not reproduced, since the settings are those of the whole machine.

- With `default_request_timeout` or `max_request_timeout`, one request that is unanswered for that long aborts the connection. A blocking lock is such a request.
- With a `max_pages_limit` below 1 MiB, the kernel splits writes at sizes for which `caller.MayBeSplit` is false, so the parts of an asynchronous append could interleave with another client's.

## Cause

The code assumed the defaults.

## Fix

`kernel.CheckSysctls` runs before each new connection, since the kernel reads the settings at its INIT. The mount refuses them with the remedy, and `nelfs doctor` reports a failure. An upgrade keeps its connections, and so checks nothing.

The reply to INIT can replace the default timeout, but only by at most 65,535 s, and cannot exceed the maximum. A lock wait has no limit, so that lost.

## Test

`TestUnsafeFUSESysctlsAreRefused` runs both commands in a mount namespace that has other files at `/proc/sys/fs/fuse`. It fails without the fix. `TestEachKernelProblemHasItsRemedy` checks the remedies.
