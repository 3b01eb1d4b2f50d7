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

A size that is too high remains, in 928 of those 4,526. The kernel raises `i_size` to the end of its own write after the reply, although the other client has truncated the file by then, and the repeated refresh repairs that. The refresh could wait for the write, but two such clients would then wait for each other. This was not built.

## Test

`TestRefreshRaisesSizeDuringOwnAllocation` covers the first part.
