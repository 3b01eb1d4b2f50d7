# ci-5: the watchdog misses a death during its own start

State: fixed

## Found by

A run of `test/workstation`, which hung in `close` for five minutes.

## Symptom

The mount was killed just after an upgrade. Its watchdog stayed idle, and kept the connection open, so callers blocked.

## Cause

The Go runtime discards SIGUSR1 until `signal.Notify`. That the signal came in that interval is an inference: sending it again ended the hang.

## Fix

The watchdog starts with the signal blocked, so it stays pending.

A pipe from the mount lost: a thread that is stuck in the kernel would keep it open.

## Test

`TestWatchdogSeesDeathThatPrecedesIt` in `internal/mount/daemon`.
