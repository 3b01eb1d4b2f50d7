# 14-4: a running binary can be overwritten

State: fixed

## Found by

The first review of the release.

## Symptom

`cp` onto a binary that runs on a paused mount, or just after a restart, gets no ETXTBSY.

## Cause

The server stopped waiting for the silent client, and kept executions only in memory.

## Fix

Executions are logged, and a silent client stays protected; see [coherence.md](../coherence.md).

## Test

`TestProgramOfSilentClientStaysBusy`, `busy_binary_overwritten.py` and `busy_binary_after_restart.py`.
