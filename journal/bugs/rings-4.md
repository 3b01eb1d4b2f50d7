# rings-4: an upgrade rarely fails an io_uring append beside another client's appends

State: open

## Found by

The tester of io_uring.

## Symptom

Just after a handoff between two current mounts, a few appends give `EOPNOTSUPP` ("resembles an append but has another offset"). It showed in 2 of 7 runs of 20 to 100 upgrades. A stress test found no lost data. The first release has no such check.

## Cause

Not established. `mayBeAppendOffset` is false for the kernel's offset, so the range that the handoff carries seems to lack a size that the kernel has.

## Attempts

None.

## Test

`upgrade_refuses_io_uring_append.py` is expected to fail. It is a race, so most runs pass.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | error or delay | An io_uring append spans `nelfs upgrade`, while another client appends to the file | Rarely, `EOPNOTSUPP` | Repeat the append |
