# ci-1: the Go runtime stops a whole process until its next timer

State: fixed

## Found by

The tester who looked for the cause of a CI failure, "no result within 8s" in `TestCorrectFileSystemPassesAndKeepsItsFiles`. The runtime's own metric showed a stop of 7.5 s.

## Symptom

Any process with a thread in a blocking system call can stand still for up to 60 s, about once in 85,000 stops of the world.

## Cause

A race in Go 1.26.8's `reentersyscall`; see [stop-the-world-race.md](../stop-the-world-race.md).

## Fix

`internal/sys/stoptimer` keeps a 50 ms ticker in every program and test binary that can block, which bounds the stop. It costs 20 wakeups a second in an idle process. The simulator patches it out, since a goroutine outside the simulation would make seeds irreproducible.

`GODEBUG=schedtrace` also keeps the runtime's monitor awake, but wakes it 100 times a second and prints to standard error.

## Test

`TestStopOfTheWorldEndsBesideBlockedThreads` widens the race with a build overlay. Without the ticker, two of three runs of 100 stops had one of 60 s; the test makes 300. A plain stress of 15 s did not fail in four runs on a busy machine. `TestEveryProgramThatCanBlockHasTheTimer` checks each binary's imports.
