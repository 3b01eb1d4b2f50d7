# outages-8: `mlock` and `MAP_POPULATE` wait for the whole of an outage

State: open

## Found by

The tester of outages, full volumes and projects.

## Symptom

On a default mount, both calls returned only with the server, after 84 s. 06d6d31 does the same. `MADV_POPULATE_READ` gives `EFAULT` after 25 s, and `SIGKILL` ends all three.

## Cause

Not confirmed. `filemap_fault` answers a failed read with `VM_FAULT_RETRY` if it has dropped the address space's lock, and `__mm_populate` probably starts each repetition as a first attempt, so it never sees the error.

## Test

`mlock_exceeds_timeout.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | `mlock` of a mapped file, or `mmap` with `MAP_POPULATE`, in an outage | The call waits until the server returns | `MADV_POPULATE_READ` |
