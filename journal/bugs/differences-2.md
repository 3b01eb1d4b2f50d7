# differences-2: 32-bit readdir gives EOVERFLOW

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

Also, a program that replaces `ASAN_OPTIONS` aborts under `nelfs run`, and a revoked host gets ETIMEDOUT.

## Cause

Directory offsets are 63-bit hashes.

## Attempts

None yet: there was no time.

## Test

None yet.
