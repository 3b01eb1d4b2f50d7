# outages-3: a fatal signal to a thread does not end a hard mount's wait

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

A process with a POSIX lock or dirty pages that died of `tgkill` or `SIGPIPE` stayed in its `close` until the server returned. A later `SIGKILL` changed nothing.

## Cause

`IsKilled` recognized an exiting thread by the signal that stays pending for its process. A signal that is sent to a thread leaves none.

## Fix

It reads the thread's exit code, which `do_exit` sets before it closes the files. It does so only for a thread without memory, so a sweep costs no more.

A process that has called `exit` still cannot be killed in that `close`: the kernel discards the signal (`prepare_signal`). The manual says so.

## Test

`TestSignalToThreadEndsHardUnlock` in `test/fault`, and `thread_signal_leaves_process_in_hard_wait.py`.
