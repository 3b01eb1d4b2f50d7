# permissions-18: `nelfs run` resets ignored signals

State: open

## Found by

The permissions tester.

## Symptom

A write that should give EFBIG or EPIPE kills the job.

## Cause

The Go runtime installs handlers over ignored signals before `exec`, which then resets them.

## Attempts

By the documentation of `os/signal`, only SIGHUP and SIGINT stay ignored, and the runtime does not export the other original dispositions. Not tried: a launcher that is not written in Go.

## Test

`run_resets_ignored_signals.py`, which is expected to fail.
