# permissions-4: FIFOs and sockets get no check through /dev/fd or a bind mount

State: open

## Found by

The permissions tester.

## Symptom

A user reopens a readable FIFO for writing.

## Cause

The only check is at the lookup, and a magic link causes none.

## Attempts

None yet: there was no time.

## Test

`fifo_reopened_without_permission.py`, which is expected to fail.
