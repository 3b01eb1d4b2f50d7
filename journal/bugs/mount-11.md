# mount-11: `flock` reports a conflict after the holder's `close` has returned

State: fixed

## Found by

The mount tester.

## Symptom

Beside 200 threads that polled another lock, `flock` of a private file gave EWOULDBLOCK after 3 s. With pollers that never sleep, that remained in 2 of 26 rounds once waiting calls gave up their slots.

## Cause

Each poll kept a mutation slot while the server waited for the same mount's closes. The unlock of such a close needs a slot too.

## Fix

A mount sends at most 32 lock attempts at a time for each volume, which leaves half of the slots. Further attempts queue; see [mapping-10](mapping-10.md). Letting unlocks use the slot that is reserved for writeback was tried first, but takes that slot from every mount that has used a lock.

## Test

`TestLockAttemptsLeaveSlotsForUnlocks`.
