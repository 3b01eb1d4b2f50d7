# 14-1: a mount crashes after a 6 s pause

State: fixed

## Found by

The first review of the release.

## Symptom

A mount that has a growing log open resumes, and exceeds Go's limit of threads.

## Cause

Each missed recall started a thread.

## Fix

Recalls coalesce for each file; see [coherence.md](../coherence.md).

## Test

`TestResumedReaderStartsNoThreadForEachAppend`, and `paused_reader_crash.py`.
