# journal-21: an isolated server admits a revoked host

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A server that is cut off from all others keeps its old revocation list without a time limit. Certificate expiry ends no open connection.

## Cause

The cluster map has no lease.

## Attempts

No code was tried. For the server, a missed revocation looks like an outage of the authority and the other servers, through which file calls are promised to work until certificates expire. A lease on the map would break that promise. `host revoke` names the server and exits with 1, so it reports no false success.

## Test

`isolated_server_admits_revoked_host.py`. `TestCertificatesRenewWithoutRestart` in test/deploy asserts that an expiry ends no connection.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A server is cut off from all others | It goes on admitting a revoked host | Stop that server |
