# replicas-8: short stalls hide a slow CPU

State: fixed

## Found by

The tester of the replicas.

## Symptom

A standby that was stopped for 70 of each 80 ms stayed in sync, and `nelfs status` said `ok`. A create and an unlink took 60 to 140 ms instead of 8. With 700 of each 800 ms, it was left out after 18 s.

## Cause

`stallMeter` counts only how late its timer of 50 ms is, and only from 40 ms on. A stall of under 90 ms that begins just after a tick counts as none.

## Fix

The timer has an interval of 10 ms, so a stall counts from 50 ms on, and nearly whole. Shorter ones cannot be told from a busy machine's scheduling.

## Test

`throttled_standby_is_not_left_out.py`.
