# backups-1: identity revoke confirms during an outage with nss_min_uid or compat

State: fixed

## Found by

The tester of the operator's tools, in the fix of [permissions-10](permissions-10.md).

## Symptom

With LDAP down, `identity revoke USER` printed `enforced`, and the user's access returned with LDAP.

## Cause

The probe for an outage looked up uid 0, which nslcd answers without a search if it has `nss_min_uid`. It also took `compat` for a local module.

## Fix

The probe looks up uid 65534 too, and counts the modules of `passwd_compat`. The revoked uid cannot serve as the probe, which needs a user that the files list.

Three cases remain under permissions-10: `compat` with its default of NIS, `nss_min_uid` on a server whose `/etc/passwd` lacks uid 65534, and a higher minimum ([stops-1](stops-1.md)).

## Test

`TestRefreshOfUserNeedsADirectoryModule`, and `user_revocation_confirms_with_minimum_uid.py`. The tester's version of that script had no `nobody` in its `/etc/passwd`; its set-up now has one, as distributions do.
