# 13-6c: Recovery can clear `chattr +a` for good

State: fixed

## Found by

The review of the first release.

## Symptom

An append-only file lost its flag when recovery repeated a staged append whose stage was missing.

## Cause

Redo cleared the flag to open the file, and returned early when the stage could not be opened.

## Fix

Redo sets the flag again before every outcome, that of a failure too.

## Test

The scenario "append to an append-only file without its stage" of `TestCrashAtEveryStep` in test/crash.
