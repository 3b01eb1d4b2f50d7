# realwork-15: ctime changes at a failover

State: open

## Found by

The tester of real programs.

## Symptom

tar exits with 1: "file changed as we read it". Also reported as journal-41.

## Cause

A ctime cannot be set, so the replicas differ. The server would have to report logged values.

## Attempts

No code was tried. These designs lost:

- A logged ctime in an xattr of each file adds a system call to every `stat` and change, needs space on a full disk, and appears in every archive.
- A table in memory loses entries, and the ctime then changes without a failover too.
- A mount could keep the old ctime if all other attributes are equal after a failover. That would hide a real change, such as a write whose mtime was set back, which is worse than reporting a false one.

## Test

`tar_fails_across_failover.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | A failover | Each ctime changes, so `tar` exits with 1 | Repeat the `tar` |
