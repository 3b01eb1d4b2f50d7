# 14-2: SEEK_END is stale beside a stat

State: fixed

## Found by

The first review of the release.

## Symptom

`lseek(SEEK_END)` is older than an append that had returned.

## Cause

The kernel discards the reply to a GETATTR that another reply overtakes.

## Fix

The mount confirms the kernel's size first; see [coherence.md](../coherence.md).

## Test

`TestSeekToEndBesideStatSeesReturnedAppends`, and `stale_seek_end.py`.
