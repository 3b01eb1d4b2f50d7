# 14-7: a silent lock holder stalls unrelated calls

State: fixed

## Found by

The first review of the release.

## Symptom

Every `LOCK_NB` took 3 s, and 100 pollers used up the slots.

## Cause

Each conflict waited for the holder to drain its releases.

## Fix

A silent client is waited for once; see [coherence.md](../coherence.md).

## Test

`TestSilentLockHolderIsWaitedForOnce`, and `stopped_lock_holder.py`.
