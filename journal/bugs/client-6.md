# client-6: after concurrent resizes, a kernel keeps an old size

State: open

## Found by

The client tester.

## Symptom

One client appended while another called `fallocate` or `ftruncate`. After both had returned, `sendfile` was short in 121 of 1,931 rounds, or `FIONREAD` counted truncated bytes in 520 of 1,967.

## Cause

A refresh was acknowledged while this mount's own resize was in progress, and repeated only 200 ms later.

## Attempts

A size that is too low is fixed with [history-12](history-12.md): none of 4,108 rounds with `fallocate`, and no short `sendfile` in 4,526 with `ftruncate`.

A size that was too high remained, in 928 of those 4,526. The kernel raises `i_size` to the end of its own write after the reply, although the other client has truncated the file by then. A truncation's recall is now marked, and its refresh first waits up to 200 ms for the file's inode lock, which a write holds until then. None of 5,669 rounds was wrong.

It remains if the write takes longer, or if two other clients write: each write waits for the other client's refresh, so those cannot wait for the writes. With an unconditional wait of 500 ms, three clients made 24 rounds in 10 s instead of 512. The server therefore leaves the mark out when it sees two writes. They then made 115 rounds, of which 56 had a wrong size until the repeated refresh; before, 342 of the 512 had.

A second refresh was built and left out. The truncation waited up to 500 ms for the writes that overlapped it, and then refreshed their clients again; a refresh was marked for each client without a write in progress. The script then gave 3 wrong sizes in 341 rounds. It cannot be exact: an append that the kernel begins during the refresh takes the old size as its offset, and `fuse_write_update_attr` raises `i_size` to that end. The new wait was also not tried beside mapped files, where the write can be waiting for the truncating client.

## Test

`TestRefreshRaisesSizeDuringOwnAllocation` covers the first part, and `TestTruncationWaitsForOverlappingExtension` failed without the second. `truncation_beside_two_appenders.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | A truncation races with slow writes, or with those of several clients | `sendfile`, `FIONREAD`, page faults and append offsets use a wrong size for 200 ms | `fstat` first, or a lock |
