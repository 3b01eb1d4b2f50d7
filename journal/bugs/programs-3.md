# programs-3: ThreadSanitizer reports false races under `nelfs run`

State: fixed

## Found by

The programs tester.

## Symptom

A race-free program exited with 66 in 16 of 20 runs.

## Cause

The sanitizer saw the library's `mmap` of a channel, but not its `close`. It also missed the program's own opens, through which it orders a file's readers after its writers.

## Fix

The library steps aside in a process that has `__tsan_init`, and passes a declined `open` on as `open`, since GCC 12's sanitizer does not intercept `openat`. Such programs have the speed of the plain mount.

A raw `mmap` alone lost: the sanitizer would still miss the opens, and it sees the library's `memcpy` calls but not the atomic operations that order them.

## Test

`TestThreadSanitizerReportsNoFalseRace` in test/preload; `library_causes_false_race_report.py`.
