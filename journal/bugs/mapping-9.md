# mapping-9: a read waits while another thread's `mmap` waits for a paused server

State: open

## Found by

The mapping tester.

## Symptom

A `pread` on a healthy volume took 8.5 s, while another thread of that process was in `mmap` of a file with a dirty page on a paused volume.

## Cause

Since the fix for [mount-1](mount-1.md), each read checks `/proc/TID/pagemap`, which takes the caller's `mmap_lock`. `mmap` holds that while it writes the page back.

## Attempts

None, for lack of time. The check stays, since without it a read can lose data silently. Skipping it after a timeout would bring that loss back. `PROCMAP_QUERY` may avoid the lock on recent kernels, and was not tried.

## Test

Only the script.
