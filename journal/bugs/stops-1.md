# stops-1: identity revoke confirms during an outage for a local user or group, or a high minimum uid

State: open

Fixed for a local user or group. Open if nslcd's `nss_min_uid` is above 65534.

## Found by

The tester of the fix of [backups-1](backups-1.md).

## Symptom

With LDAP down, `identity revoke USER GROUP` printed `enforced` if `/etc/group` also had that gid, or if the user was in `/etc/passwd`. So did `revoke USER` with `nss_min_uid 100000`. The access returned with LDAP.

## Cause

With a group, the server only checked that the group could be found, and only if the user could not. With that minimum, nslcd answers both probes without a search.

## Attempts

Every answer that would confirm a revocation is now followed by the probe for an outage, and by a second lookup. So the removal of a local membership is not confirmed during an outage either.

The probe tells `NOTFOUND` from `UNAVAIL` through a uid that the files list, and they list none above 65534. Another fallback was not tried.

## Test

`TestRefreshOfMembershipNeedsADirectoryModule`. `group_revocation_confirms_in_outage.py` is expected to fail in only its last case.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | `nelfs identity revoke` runs during a directory outage, and nslcd's `nss_min_uid` is above 65534 | It reports success, and access returns with the directory | Revoke again after the outage |
