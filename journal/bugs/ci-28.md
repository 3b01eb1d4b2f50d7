# ci-28: TestTableMatchesKernel crashes in a process without a timer

State: fixed

## Found by

The first run of the test runner, which did not yet pass `-test.timeout`.

## Symptom

"fatal error: runtime: netpoll failed", after `epollwait` gave `EBADF`.

## Cause

The Go runtime creates its epoll descriptor at the first timer or opened file. The test reads files on threads that have a private descriptor table. Without the timer of `-test.timeout`, such a thread created the descriptor, and no other thread had it.

## Fix

The test creates its file through package `os` before it starts those threads. The runner passes `-test.timeout`, as `go test` does.

## Test

That test, with `-timeout 0`.
