# journal-17: a stopped guest clock lets a former primary answer

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

If a hypervisor stops the clock during a pause, a deposed primary can answer reads for 1.7 s, and a call that timed out can take effect late.

## Cause

Leases and deadlines rely on the guest's clock.

## Attempts

No code was tried. A guest whose clocks all stop cannot tell that it was paused, since its time of day is corrected only later. The primary could ask the standby before each reply, which adds a round trip to every read and fails each one during a short outage of the standby. That would not stop the late effect of a call, whose deadline has no other clock.

## Test

`TestStoppedClockOutlastsTheLease` in internal/mirror/replica shows the lease. No script can show it on the programs: a stopped process's clocks keep running, a time namespace's offsets are fixed once it has a process, and the guest of `scripts/with-kernel` has no network to a standby.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | A hypervisor stops a paused guest's clock | A former primary can answer for 1.7 s, and a failed call can take effect late | A clock that counts pauses |
