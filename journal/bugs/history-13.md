# history-13: one connection reset fails a write to a mapped file

State: fixed

## Found by

The history tester.

## Symptom

A write gave ETIMEDOUT within a second if its connection was reset while it waited for the page owner.

## Cause

The wait ended when the call's connection was replaced, and ETIMEDOUT was stored as the call's result.

## Fix

The wait no longer depends on the caller's connection. This came with the `coherence` package. The script had no error in 1,756 writes.

## Test

`TestWaitingCallsDelayNoOtherCall`, with "reset and answer".
