# journal-35: the 30 s bound can be exceeded

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

By callers outside the mount's PID namespace, by paths with over eight symlinks in one directory, and by repeated outages of 1 to 2 s.

## Cause

The mount cannot see the start of those system calls.

## Attempts

The symlinks were reproduced: a `stat` through 35 of them took 48 s of repeated outages. The mount took the ninth lookup in one directory for a loop of calls. It now compares the system call's ID, which its BPF program provides.

Without BPF that case remains, as does that of callers outside the PID namespace, whose requests have thread ID zero (`fuse_get_req`). Outages of under 2 s cannot be told from a slow server, which must fail no call.

## Test

`TestSymlinkChainThroughManyShortOutages` in `test/fault`. `short_outages_exceed_timeout.py` shows the last case with absolute symlinks, since relative ones take one round trip in all.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Outages of under 2 s follow each other; a caller is outside the mount's PID namespace | A call can take over 30 s | |
