# permissions-7: an execute-only binary is readable

State: open

## Found by

The permissions tester.

## Symptom

Its user reads it from `/proc/PID/mem`.

## Cause

`would_dump` asks for read permission without a request, which passes.

## Attempts

None yet: there was no time.

## Test

`execute_only_binary_is_readable.py`, which is expected to fail.
