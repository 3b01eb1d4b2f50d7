# client-1: a core dump gets the buffer of an interrupted write

State: fixed

## Found by

The client tester.

## Symptom

A process that got SIGABRT during a large write to a pipe left a core dump with 384 of 2,049 marked pages.

## Cause

The thread's registers still show that write, so the mount took a page of the dump for its first fragment, and wrote the whole buffer.

## Fix

Before it uses a write's whole buffer or its append flags, the mount checks the thread's kernel stack for a core dump or io_uring work. Without stacks it checks that the descriptor is this file. That alone would have been wrong below overlayfs.

## Test

`TestCoreDumpTakesNoDataFromInterruptedWrite` failed without the fix. It is skipped, with the reason, on a host whose `core_pattern` is no relative name.
