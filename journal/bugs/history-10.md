# history-10: queued calls time out on a slow link

State: fixed

## Found by

The history tester.

## Symptom

With a round trip of 1.2 s, 3 of 16 queued `mkdir` calls gave ETIMEDOUT.

## Cause

An overdue call left each request 1 s to start.

## Fix

That of [13-9](13-9.md).

## Test

`slow_server_fails_queued_calls.py`.
