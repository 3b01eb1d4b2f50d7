# journal-4: A rolled-back disk is served as current

State: open

## Found by

A review of the journal. The storage tester reproduced it.

## Symptom

A disk that was restored to an older image served its older data until a client connected that had seen more. On a mirrored volume this needed a standby that was out of sync, and a loss of less than the last second.

## Cause

Only something outside the disk can know that it was once further on. That was a client, the standby, or the floor in etcd, which is written once a second.

## Attempts

The restore of a volume's disk is fixed, mirrored or not. The server stores the witness of its replies in a file on its system disk, and checks it after recovery. That costs one write per flush and at most one sync per second, beside the call, so a slow or full system disk delays nothing.

What remains is a rollback that takes this file along, as that of a whole virtual machine does, or one that loses only what the file lacked: the last moment before a kill, or the last second before a power loss. A sync of the file before each reply would close only those two windows, and make every mutation wait for a second disk. An unmirrored volume without a surviving client then has no witness at all. For a mirrored one, a floor in etcd before each reply would put a Raft commit into every mutation, and stop a lone primary while etcd is down, which the manual promises not to do.

## Test

`TestStoredWitnessRevealsARollback` and `TestStoredWitnessBecomesDurable` in test/diskfault, and `restored_disk_serves_old_data.py`. `TestRolledBackDiskIsRefused`, which has no such file, shows what remains: new clients are served until an earlier one connects. `restored_machine_serves_old_data.py` shows it with a witness file that is restored too, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A server's system disk is restored with a volume's, or a restore loses only the last second before a power loss; no standby is in sync, or it lost under 1 s | Old data is served until a client that saw more connects | `nelfs volume accept-rollback` after each restore |
