# docs-1: pages of the manual contradict each other

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

On the delay of a revocation, stale data, client caching, when a mirror acknowledges, and more.

## Cause

They were written at different times.

## Attempts

The pages on deferred writes were rewritten. The others have not been compared again.

## Test

None yet.
