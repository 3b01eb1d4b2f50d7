# permissions-10: identity revoke confirms without reading the database

State: open

## Found by

The permissions tester.

## Symptom

A server that could not read its user database confirmed a revocation, and granted the access again once it could.

## Cause

Every failure to find the user counted as "not granted".

## Fix

Only the answer that the user is not listed confirms; a failure is retried and then reported. `getent` gives that same answer while nslcd is down, so a membership is then confirmed only if the group is found.

For a whole user, the server asks `getent --service='ldap [NOTFOUND=return] files' passwd 0`, which reaches the files only if the module is unavailable. It does not confirm if `nsswitch.conf` lists directory modules and none answers. It also looks the latest known user up, which fails if SSSD is offline, and then asks for the revoked user again. Cost: a server that lists only unused directory modules must remove them from `nsswitch.conf`.

The command still confirms during an outage if:

- `getent_command` is set and exits with 2, since such a command need not know `--service`;
- one of two directory modules answers. Requiring all would fail wherever an unused one is installed;
- SSSD is offline, and has cached neither that user nor the server's latest one. `sssctl domain-status` would need D-Bus and the `ifp` service.

## Test

`TestRefreshFailsWithUnreadableFiles`, `TestRefreshFailsDuringADirectoryOutage` and `outage_test.go` in internal/state/identity. `TestRefreshOfUserConfirmsDuringADirectoryOutage` asserts the rest. `user_revocation_confirms_in_outage.py` shows it with a `getent_command`, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | `nelfs identity revoke` runs during a directory outage that [no server can detect](../../docs/reference/security.md#directory-users) | It reports success, and access returns with the directory | Revoke again after the outage |
