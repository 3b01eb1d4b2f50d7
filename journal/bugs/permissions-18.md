# permissions-18: `nelfs run` resets ignored signals

State: open

## Found by

The permissions tester.

## Symptom

A write that should give EFBIG or EPIPE kills the job.

## Cause

The Go runtime installs handlers over ignored signals before `exec`, which then resets them.

## Attempts

Only SIGHUP and SIGINT stay ignored. `initsig` saves the other original dispositions in `runtime.fwdSig` before any Go code runs, and no API shows them. A `go:linkname` to that variable fails with `invalid reference to runtime.fwdSig`; `-checklinkname=0` would break a plain `go build`. The parent's `SigIgn` is wrong after `trap "" PIPE; exec nelfs run`.

What is left is not Go: a constructor in C, which would end the static build without cgo, or a reference to that variable from assembly. Setting the variables by hand keeps the signals.

## Test

`run_resets_ignored_signals.py`, which is expected to fail.
