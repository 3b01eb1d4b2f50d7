# ci-29: a successor did not answer within 10 s

State: open

## Found by

`TestUpgradesUnderLoad`, without the race detector, on two CPUs that other programs' builds also used. The machine's CPU pressure was 69%, and its I/O pressure 38%.

## Symptom

One upgrade failed with "did not answer within 10s, and was killed". The old process went on serving. By the log's times, the successor had answered the first step after 0.2 s and still ran 0.8 s later, so it stalled while it adopted the state.

## Cause

Not known. That step included the probes of the kernel, which mount file systems and list the host's BPF links.

## Attempts

7 more runs of the test on two CPUs passed. So did 3,475 runs of the probes alone, 1,110 of them with constant garbage collection. They took 14 to 794 ms.

The probes now precede the suspension of the mount, so programs no longer wait for them. A successor that times out now gets `SIGQUIT` before `SIGKILL`, and the test keeps the whole log, so the next failure will show the stacks.

## Test

That test. None can show a failure whose cause is unknown.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | `nelfs upgrade` on overloaded CPUs | It has timed out once, for an unknown reason. The old process went on serving | Repeat the upgrade |
