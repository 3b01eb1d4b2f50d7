# faults-5: calls time out on a slow link while their data is moving

State: fixed

## Found by

The tester of the core.

## Symptom

With more data outstanding than the link carries in 25 s, reads and writes gave `ETIMEDOUT` or a short count.

## Cause

Only progress reports postpone timeouts, and they and the pings that prompt them queued behind the data. Heartbeats queued behind a slow frame on a secondary connection too, which then counted as lost.

## Fix

The client reads TCP's byte counters once a second. While the main connection transfers data with a ping unanswered, it pings on a bypass connection, where the server answers with a report; see [faults-4](faults-4.md). A transfer on a secondary connection counts as a heartbeat. Since frames now overtake each other by seconds, older clock readings, reports and deadline extensions are ignored.

Crediting every received byte lost: cached reads would hide a hung disk.

Limits: a server that refuses secondary connections gives no bypass, which leaves writes exposed; reads have the [read window](../read-window.md). A large write whose parts take over 5 s is sent up to four times, the last time through a stage: 16 MB at 3 Mbit/s took 135 s, against 46 s for a read.

## Test

`slow_link_times_out_transfers.py`, `TestSlowReplyOnMainConnectionPostponesTimeouts`, `TestSlowReplyOnSecondaryConnectionIsNotLost` and `TestOvertakenPingShortensNoDeadline`.
