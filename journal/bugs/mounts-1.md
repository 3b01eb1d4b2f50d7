# mounts-1: after an outage, new programs get SIGBUS on a file whose readahead timed out

State: fixed

## Found by

A tester of the fix of [records-3](records-3.md). It was never released.

## Symptom

For up to 2 s after the server had returned, 10 of 10 new processes died at their first load from the file.

## Cause

A timeout failed the page reads of all threads until its own thread made another system call.

## Fix

It fails another thread's reads only for 200 ms, and only if the server itself has reported it, as for a silent owner. A thread that has waited for the locked page cannot be told from a new one, so an owner that returns within that time can still leave a fault failed.

## Test

`TestReadTimeoutOfOutageFailsNoOtherThread` failed without the fix. `timed_out_readahead_fails_new_faults.py` passes.
