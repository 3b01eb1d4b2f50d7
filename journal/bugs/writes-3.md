# writes-3: a planned restart during a large overwrite keeps the server's other volumes down

State: open

## Found by

The write tester.

## Symptom

A `stat` on another volume of that server gives `ETIMEDOUT`.

## Cause

Each volume runs `EndLargeWrites` in its own `Detach`. One without a large write closes at once, and stays down until the process has exited and restarted.

## Attempts

None; there was no time. All volumes should end their large writes before any detaches.

## Test

`restart_in_large_overwrite_times_out_other_volume.py`, an expected failure.
