# traces-2: a large write from a buffer that changes is refused or torn

State: fixed

## Found by

The tester who checked recorded histories.

## Symptom

A 4 MiB `write` from live shared memory gave `EOPNOTSUPP` with `O_APPEND`, in 26 and 30 of 30 calls. Two clients' `pwrite` calls left parts of both in 4 of 30 rounds. The first release tore the overwrite too.

## Cause

The mount reads the whole buffer at the first request, and took any difference from that request's data for a wrong buffer.

## Fix

At the first request of a synchronous write on that very file, the buffer is its own, and the request's data replaces its start. The comparison stays for asynchronous writes and those of a stacked file system, and without BPF, where a first request cannot be told from a later one ([traces-6](traces-6.md)).

## Test

`TestSplitAppendFromChangingBuffer` failed without the fix. `changing_buffer_splits_large_write.py` passes.
