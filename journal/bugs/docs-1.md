# docs-1: pages of the manual contradict each other

State: fixed

## Found by

The tester who listed the promises.

## Symptom

The pages disagreed on ten points, such as what clients cache and whether a failed volume reopens.

## Cause

Summaries were not updated with the pages that have the details.

## Fix

Each summary was checked against the code, and now agrees with or links to its page: caching, round trips, revocation, map propagation, etcd on the call path, reopening, `accept-rollback` of a mirrored volume and the oldest kernel. The fixes of [13-4](13-4.md) and [operator-23](operator-23.md) settled when unsynced writes are lost and when a mirror acknowledges. Stale data is a known issue, and no longer a narrower promise.

## Test

None: prose.
