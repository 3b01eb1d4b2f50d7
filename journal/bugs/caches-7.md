# caches-7: a cache with little memory made the primary send each read more than twice

State: fixed

## Found by

A farm run with 1,000 reads of 1 MiB in flight, on caches whose machines had under an eighth of their memory available.

## Symptom

The mounts got 241 MiB/s while the primary sent 600, its link's limit. Each cache made about 800 fills and 10 hits a second. No answer was wrong.

## Cause

Such a cache keeps 4 MiB, and nothing bounded its fills. The first blocks of a read were evicted before its last had arrived, so it filled them again, and was forwarded after `maxFillCount` attempts.

## Fix

A read starts no fill while a quarter of the memory for data is in flight. It is forwarded at once, so the primary sends it once.

## Test

`TestReadsThatExceedTheMemoryAreForwardedWithoutFills` in `internal/server/cache`, with an injected bug. The farm run was not repeated.
