# mapping-9: a read waits while another thread's `mmap` waits for a paused server

State: open

Fixed for `read` and `pread` on Linux 7.3. Open for `readv` and `preadv`, and for kernels that take `mmap_lock` for the check.

## Found by

The mapping tester.

## Symptom

A `pread` on a healthy volume took 8.5 s, while another thread of that process was in `mmap` of a file with a dirty page on a paused volume.

## Cause

Since the fix for [mount-1](mount-1.md), each read checks `/proc/TID/pagemap`, which takes the caller's `mmap_lock`. `mmap` holds that while it writes the page back.

## Attempts

The check now uses `PROCMAP_QUERY`, which locks only the buffer's mapping. The longest `pread` fell from 8.5 s to 0.01 s. Kernels without that call keep the check of `pagemap`.

A vector must first be read from the caller's memory. `process_vm_readv` and `/proc/PID/mem` both waited for `mmap_lock`. Skipping the check after a timeout would bring the silent loss back. Answering the writeback after 1 s of stall would end the `mmap`, but `munmap` would then return with stores that only the workstation has.

## Test

`read_waits_for_other_volume.py` is expected to fail for `preadv`, and its symptom requires that `pread` does not wait.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | One thread's `mmap` waits for a paused server | That process's `readv` calls on other volumes wait too; on older kernels, all its reads | Separate processes |
