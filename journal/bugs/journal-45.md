# journal-45: PID namespaces and setuid differ from a local disk

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Callers outside the mount's PID namespace get EACCES. Setuid programs gain nothing, and the opener decides whether a write clears setuid bits.

## Cause

`fuse_get_req` sets the thread ID with `pid_nr_ns`, which gives 0 outside the mount's PID namespace. The mount is `nosuid`.

## Attempts

- The kernel rules out the first part: a request with thread ID 0 has no groups, and going on without them could grant access (mode 0604).
- `nosuid` is deliberate. Without it, root on one client could plant a program that gives it any user's rights on every other client.
- A write by root to another user's descriptor clears setuid bits, which errs on the safe side. Not changed: the write and its log record would need the writer's `CAP_FSETID` beside the opener's IDs.

## Test

`checkOpenerDecidesSetuidRemoval` in `test/conformance/differences_test.go` asserts the difference. `root_write_clears_setuid_bit.py` shows the cleared bit, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | A caller outside the mount's PID namespace; a setuid program | It lacks its privileges, or gets `EACCES` | |
