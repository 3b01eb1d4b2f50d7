# outages-8: `mlock` and `MAP_POPULATE` wait for the whole of an outage

State: open

## Found by

The tester of outages, full volumes and projects.

## Symptom

On a default mount, both calls returned only with the server, after 84 s. 06d6d31 does the same. `MADV_POPULATE_READ` gives `EFAULT` after 25 s, and `SIGKILL` ends all three.

## Cause

A defect of the kernel since Linux 5.1, which a local disk with a bad sector shows too. On a first attempt, `filemap_fault` drops the address space's lock for the read, and returns `VM_FAULT_RETRY` whatever the result. `__mm_populate` repeats the page without `FOLL_TRIED`, so each attempt is a first one. The patch "mm/gup: make mlock() and MAP_POPULATE handle VM_FAULT_RETRY properly", posted against 7.4-rc3, describes this loop and ends it.

## Attempts

No reply ends the loop. A short READ gives the process zeros. An `i_size` below the page would fail the call, but it discards the file's dirty pages, and gives every other process `SIGBUS`.

## Test

`mlock_exceeds_timeout.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | `mlock` of a mapped file, or `mmap` with `MAP_POPULATE`, in an outage | The call waits until the server returns | `MADV_POPULATE_READ` |
