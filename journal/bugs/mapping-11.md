# mapping-11: on a slow link, a call behind many dirty pages times out, and so do unrelated calls

State: open

The reported case is fixed. The known issue below remains.

## Found by

The mapping tester.

## Symptom

With 8 Mbit/s toward a healthy server, `futimens` or an unlock after stores to 48 MiB of a mapping gives ETIMEDOUT after 25 s. The mount then declares an outage, and unrelated calls fail too. Nothing is lost. With `msync` first, or with 20 MiB, no call fails.

## Cause

The queue kept eight writes of 1 MiB unanswered. They shared the link and arrived together, so the main connection was silent for 8 s at a time. A silence of over 3 s counts as an outage, and the server's progress then renews no timeout.

## Fix

A file's unanswered writeback is limited to a window of 1 to 8 MiB. It grows with each write that takes under 1 s, and shrinks with each that takes over 2 s. At 8 Mbit/s, `futimens` and the unlock succeed after 51 s, and the longest unrelated `stat` took 0.2 s instead of 22 s. They also succeed at 3.2 Mbit/s.

Cost: a large writeback takes about three more round trips. On a server whose flush takes over 1 s, it moves 1 MiB for each flush.

Counting each completed write as progress lost: the other calls would still have waited for 20 s.

## Test

`TestWritebackOnSlowLinkHasOneUnansweredWrite` fails with a fixed window of 8 MiB. `unlock_times_out_on_slow_link.py` passes.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | A mount has over 20 s of data queued on a slow link | Other clients' writes to the files that it has mapped can time out | Fewer concurrent transfers |
