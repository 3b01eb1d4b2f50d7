# differences-2: 32-bit readdir gives EOVERFLOW

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

Also, a program that replaces `ASAN_OPTIONS` aborts under `nelfs run`, and a revoked host gets ETIMEDOUT.

## Cause

Directory offsets are 63-bit hashes.

## Attempts

A 32-bit process now gets small offsets, which number those of the server for each open directory. That takes about 40 bytes for each entry until the close, and such an offset is valid only for that descriptor. The upper half of the hash would need no memory, but two names with one value would be listed twice.

The other two remain. AddressSanitizer refuses every preloaded library unless `ASAN_OPTIONS` says otherwise. A revoked host's connections are refused, which its mount cannot tell from an outage; the error is explicit.

## Test

`TestListingBy32BitProcess` in `test/conformance` covers the fixed part. `library_aborts_sanitized_program.py` shows the abort, and is expected to fail. `revoked_host_gets_etimedout.py` shows the errno, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | error or delay | A host is revoked | Its calls give `ETIMEDOUT`, not `EACCES` | |
| Small differences | error or delay | A program replaces `ASAN_OPTIONS` under `nelfs run` | It aborts | The plain mount |
