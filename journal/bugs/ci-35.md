# ci-35: a stop of the world lasted 60 s in spite of the stop timer

State: fixed

## Found by

`TestStopOfTheWorldEndsBesideBlockedThreads` in `.ci/run`.

## Symptom

With the runtime's [race](../stop-the-world-race.md) widened, one stop took 60 s. A server or mount could stall for as long.

## Cause

The timer was pending only while its goroutine slept. From each wake-up until that goroutine got a CPU, and before its first run, the process had no timer. 06d6d31 has the same gap.

## Fix

A second timer of 3 s is pending from the package's initialization, and is reset before each sleep. A gap remains only if the goroutine gets no CPU for 3 s.
At first a variable's initializer started it, which the simulation's patch did not remove, so it reordered the simulated goroutines.

With 80 copies of the test's program on 30 CPUs, 8 of 226 runs stalled for over 12 s before. None of 232 did afterwards, and their longest stop took 2.7 s.

## Test

The same. It meets the gap only on starved CPUs.
