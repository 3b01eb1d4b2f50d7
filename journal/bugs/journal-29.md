# journal-29: the library's upcall bypasses client-side policy

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Any program can read attributes and symlink targets past the client's security module, seccomp and audit rules. The server's check still applies.

## Cause

The request travels as a `getxattr`.

## Attempts

No fix within this design. The client's kernel sees a `getxattr` on the base, and the mount cannot evaluate a security module's, seccomp's or audit's rules for a call that was never made. Declining callers with a seccomp filter would cover one of the three, and no filter that denies `stat` and allows `getxattr` hides much. Denying `getxattr` on the volume's directories closes the upcall, and with it the channel.

## Test

The `confined` driver of `TestRoundTripCounts` in test/preload asserts it: its seccomp filter forbids path calls, and it still gets attributes. `library_skips_seccomp_filter.py` shows it for an inherited filter, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | Any program uses the library's upcall | It reads attributes past the client's seccomp, audit and security modules | Permissions on the server |
