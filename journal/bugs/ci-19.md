# ci-19: two fault tests lost their proxies for 25 s

State: open

## Found by

A run of `.ci/run`.

## Symptom

`TestConnectionCuts` got `ETIMEDOUT`, and `TestUnreachableServer` waited for its healthy volume, in the same 25 s. The servers of both logged nothing wrong.

## Cause

Not known. The test process runs the proxies, so it probably stopped. `test/scale`, which overloads the machine on purpose, had just started, and the load average reached 517. A `ps` also blocked for about 10 s, which would fit a page fault that holds the test process's `mmap_lock` ([vfork-in-tests](../vfork-in-tests.md)).

## Attempts

`make test` runs `test/scale` after the other packages. The failure has not been reproduced.

## Test

Those tests.
