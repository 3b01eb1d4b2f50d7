# refused-6: lost refreshes, a 31 s wait, misplaced io_uring writes and an upgrade deadlock

State: fixed

## Found by

The independent history check and the long fault runs, in unreleased code.

## Symptom

As in the title.

## Cause

See [coherence.md](../coherence.md) and [asynchronous-io.md](../asynchronous-io.md).

## Fix

Commit d873b26.

## Test

`TestUndeliveredRefreshOutlivesItsServer`, `TestUnreachableServer` and `TestAsynchronousIO`.
