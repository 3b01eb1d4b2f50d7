# mount-10: a failed open gives others a false ETXTBSY

State: fixed

## Found by

The mount tester.

## Symptom

While one mount retries an open for writing that always fails, 128 of 200 executions on another gave ETXTBSY.

## Cause

A refused open kept its write hold until the client released it.

## Fix

A refused open leaves no hold.

## Test

`false_text_busy.py`.
