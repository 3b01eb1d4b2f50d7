# upgrade-5: a watchdog that is killed just after its mount blocks programs and the next mount

State: open

## Found by

The upgrade tester.

## Symptom

A mount with a dirty mapped page died, and its watchdog was killed within 0.5 s, as `KillMode=mixed` does. Calls on the dead mount, and the next mount, blocked for ever.

## Cause

The watchdog's drop of a dirty page waits unkillably for a WRITE, and the abort followed only 500 ms later. Killed in that time, the watchdog kept `/dev/fuse` open. The next mount recognized only a killed process that still had its control socket.

## Attempts

Three changes landed:

- The unit has `KillMode=process`, so systemd does not kill the watchdog. That is from systemd.kill(5); the tests have no systemd.
- The watchdog aborts as soon as each drop has ended or sleeps in the kernel, which takes milliseconds.
- The mount and the watchdog each lock the connection's abort file. The next mount aborts a connection that has only the watchdog's lock, after 2 s, and the doctor reports it. Unlike a socket, the lock is visible from another container.

What remains: if the watchdog is killed in those milliseconds, or during its drop for a stopped mount, callers block until the next mount starts, as in [killed-mount.md](../killed-mount.md). On an overloaded machine, that happened in 0 of 5 runs with 50 ms between the signals, and in 1 of 5 with no delay.

Judged by reasoning and not built: answering the WRITE from the watchdog leaves the same interval; skipping files that may be dirty would let their mappings show old data, and a pending READ blocks a drop too.

## Test

`TestNextMountAbortsConnectionOfKilledWatchdog` in `test/fault`, and `TestDropOfInheritedPagesDoesNotWaitForBlockedWrites` in `internal/mount/fusedev`. `killed_watchdog_blocks_callers.py` shows a caller that blocks until the next mount, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Upgrades and crashes of a mount | error or delay | A mount's watchdog is killed just after the mount | Programs, and the next mount, can block | End its programs, and mount again |
