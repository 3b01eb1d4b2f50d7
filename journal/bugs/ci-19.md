# ci-19: two fault tests lost their proxies for 25 s

State: fixed

## Found by

A run of `.ci/run`.

## Symptom

`TestConnectionCuts` got `ETIMEDOUT`, and `TestUnreachableServer` waited for its healthy volume, in the same 25 s. The servers of both logged nothing wrong.

## Cause

The test process, which runs the proxies, was slow but did not stop: it relayed a reset and a handshake within those 25 s, which began with the probes of `TestUnreachableServer`.

The probes block about 1,700 threads. Each keeps its P until the runtime has created a thread to take that over, one at a time, and all other goroutines wait in the same queues.

That is slow when the process gets little CPU time. The kernel shares the CPUs by session (`sched_autogroup_enabled`). Each node has its own, while the test process shares one with all workload processes. In a later run of `.ci/run`, 50 other sessions were busy, this one had up to 250 runnable threads, and the process mostly got less than half a CPU. Going from 488 to 1,650 threads took it 24 s.

With the session's weight lowered beside busy loops, the two tests together delayed a timer of the test process by up to 10 s. `TestUnreachableServer` failed as above, and `TestConnectionCuts` timed out in its set-up. Alone under the same load, `TestConnectionCuts` passed with no delay of 1 s.

## Fix

`TestUnreachableServer` runs only its own subtests in parallel. Its checks are unchanged. It adds about a minute to the package's serial part.

Two guesses were wrong. The slow creation of threads occurs without `test/scale`, which now runs by itself. And no parallel test maps a file behind a proxy: beside loops of `mmap` and `runtime.GC`, those that map one never delayed an `mmap` by 200 ms.

## Test

Those tests.
