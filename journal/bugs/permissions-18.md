# permissions-18: `nelfs run` resets ignored signals

State: fixed

## Found by

The permissions tester.

## Symptom

A write that should give EFBIG or EPIPE kills the job. Some blocked signals, such as SIGTERM, were unblocked too.

## Cause

The Go runtime installs handlers over ignored signals before `exec`, which then resets them.

## Fix

The runtime saves the original state in `runtime.fwdSig` and `runtime.initSigmask`, and no API shows them. The launcher finds both in its own symbol table, reads them through `/proc/self/mem`, and restores them before `exec`. That adds 2 to 4 ms to a launch. `make build`, `go build` and the packages keep the symbol table; an executable that someone has stripped resets the signals as before.

The linker refuses a `go:linkname` to those variables, a constructor in C would end the build without cgo, and the parent's `SigIgn` is wrong after `trap "" PIPE; exec nelfs run`.

## Test

`TestRunKeepsIgnoredAndBlockedSignals` in `test/preload`, which also fails if a Go release renames the variables, and `run_resets_ignored_signals.py`.
