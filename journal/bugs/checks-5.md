# checks-5: a snapshot's pause delays reads of the files that a change waits for

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

With a storage command that took 8 s, a `stat` of a shared log and a listing of a directory with a waiting `rename` each took 8 s. The guide says that reads continue.

## Cause

A mutation waits for its reservation in the paused log while it holds its name and inode locks.

## Fix

A mutation that arrives during a pause waits before it takes its locks. The pause begins once the earlier ones have ended.

## Test

`snapshot_delays_reads.py`.
