# journal-30: any server can change any volume's etcd record

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Also, every enrolled workstation can mount every volume.

## Cause

Certificates carry a role and no list of volumes.

## Attempts

No code was tried. Export rules by host are a new feature. etcd's own permissions would not confine a server: a coordinator has the data files and speaks Raft, and any server's connection reaches the same Raft port. The security manual states this trust.

## Test

In `TestConcurrentUpdatesSurviveTheLossOfEachMember`, in internal/mirror/coordinator, servers change the record of a volume that the map does not give them. There is no script. No command makes a server change another volume's record, so that takes a modified server; and no setting excludes a workstation from a volume, so a mount has no refusal to expect.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A server or workstation is compromised | It can change any etcd record, or mount any volume | Separate clusters |
