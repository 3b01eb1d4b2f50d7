# queues-4: the last part of an io_uring append overwrites another client's append

State: fixed

## Found by

The tester of the first fix of [queues-1](queues-1.md).

## Symptom

An `RWF_APPEND` of 1 MiB and 4 KiB of zeros raced with another client's append. Both returned their full counts, and the other record was gone in 66 of 189 rounds. Before that fix it also needed zeros in the queue's earlier writes. It was never released.

## Cause

The first part was sent by itself, at the end of the file. The last part matched no append, so it was sent as a plain write at its offset.

## Fix

That of queues-1: every later part must be at the end of the file too.

## Test

`io_uring_append_tail_overwrites_append.py`, also with `ZERO_FILES=1`. It depends on a race, so it is in the long set.
