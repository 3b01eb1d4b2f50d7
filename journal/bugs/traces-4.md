# traces-4: a retransmitted open escapes a revocation

State: fixed

## Found by

The tester of recorded histories.

## Symptom

An open with `O_TRUNC` whose reply was lost before a revocation gave a descriptor that read and wrote for good. `host deny-root` caused such retransmissions itself.

## Cause

A duplicate's handle had the IDs that were granted at the retransmission. They lacked the revoked one, so no later call found a dropped ID, and none repeated the open's check.

## Fix

The handle has the granted IDs only if they own the file or have the open's access. Otherwise it has the claimed ones, so each call is checked. Always signing the claimed ones would refuse the writes of a squashed root, or of a user with a local group, to a file that it had created read-only. A removed `nobody` no longer gets the handle of a squashed root either.

## Test

`TestRetransmittedOpenDoesNotEscapeRevocation` in `test/security`, `retransmitted_open_escapes_revocation.py` and `denied_root_keeps_descriptors.py`.
