# journal-20: deleted tokens are valid again after a restore of the authority

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A token that was deleted after the backup worked again. A shared token can take the name of a workstation that joined after the backup.

## Cause

Tokens and hosts were stored only on the authority's disk.

## Attempts

Deleted tokens are fixed. The signed map lists them until they expire, on a line that is a comment to the first release, and the authority asks the other servers for their map before its first join. So `token delete` now makes a new version of the map.

[volumes-5](volumes-5.md) closed the gap before that map arrives.

Names are still unprotected from a shared token that is made after the restore, but for those of servers, revoked hosts and hosts with root, which the map has. Listing all there would send a new map to every workstation at each join. Copying each name to the other servers was designed and not built: a join would have to wait for servers that may be down, or leave its name unprotected, and a cluster of one server has no other. [permissions-19](permissions-19.md) fixed the revocation of such hosts.

## Test

`TestRestoredAuthorityRefusesDeletedTokens` in test/deploy. `restored_authority_reissues_name.py` shows what remains.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong access | The authority is restored from a backup | A shared token can take the name of a workstation that joined since. From a disk's snapshot, deleted tokens work until another host brings the map | Restore the archive, and make only named tokens |
