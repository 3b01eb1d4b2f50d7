# routing-1: two caches that are cut off from the primary block every call for 30 s

State: fixed

## Found by

The tester of caches and export rules.

## Symptom

Both caches of a mount lost their links to a healthy primary, which the mount still reached. Each of its calls, `stat` too, took 30.4 s. Two paused caches delayed reads and page faults by 12.2 s.

## Cause

The mount took two stalls for a slow primary, and kept its calls at the caches until those gave up.

## Fix

Four fast pings of the primary in a row admit the calls of failed caches ([cache-routing.md](../cache-routing.md)). The same faults then delayed calls by 1.9 and 2.1 s.

## Test

`TestIdlePrimaryReplacesSeveralFailedCaches` in `test/cacheroute`.
