# The CPU share of test binaries

## Problem

Eight consecutive runs of `.ci/run` failed, mostly in a different test each time. Many causes had the same trigger: the test process stood still for seconds ([ci-13](bugs/ci-13.md), [ci-19](bugs/ci-19.md), [ci-21](bugs/ci-21.md), [ci-22](bugs/ci-22.md), [ci-23](bugs/ci-23.md)).

The kernel's autogroups share the CPUs by session. Each node of a test cluster has its own. All test binaries, with their proxies, in-process servers and workloads, shared one. Beside 50 busy nodes that session had up to 250 runnable threads, and a test process got less than half a CPU.

## Choice

`make test` starts each test binary in its own session at nice −5 (`scripts/isolate-test`, and now [the test runner](test-runner.md)). No test's limits or workload changed, and each failure above also has its own fix. `test/scale` runs alone and keeps the default.

On eight CPUs, with 12 busy sessions and 60 busy threads in the caller's session, `TestReplayUsesTheUndoReserve` under the race detector took 21.0, 17.7 and 18.9 s without the script. It took 2.6, 3.7 and 2.7 s with it, in alternate runs.

| Option, not tried | Reason |
|---|---|
| Nodes in the test's session | The workloads' threads would starve the servers instead |
| Fewer packages at a time | One package's workloads suffice to starve its proxies, and the run is long already |
