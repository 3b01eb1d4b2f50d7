# assumptions-6: an old external etcd can answer with a stale record

State: fixed

## Found by

A review of what the code assumes about other software. etcd's issue 20418 and its changelogs confirm it. It was not reproduced here.

## Symptom

`UpdateRecord` returns what it read if its change leaves that as it is, or fails. A stale record could therefore make a primary believe that it had lost its role. Writes were safe, since each is a compare-and-swap.

## Cause

Before 3.4.42, 3.5.28 and 3.6.9, etcd reused the ID of a read index request when it retried one, so a paused member could answer a `Get` from old state. The embedded version has the fix.

## Fix

A read from an external etcd is a transaction with a `Put` in a branch that never runs. etcd orders it in the Raft log, on every version, and it changes no revision. That adds two log entries a second for each mirrored volume to the one that its primary writes, and 50 a second just before a takeover.

Refusing old versions was the alternative. It would have stopped clusters on Debian 12's etcd 3.4.23 at their upgrade.

## Test

`TestExternalEtcd` checks that a read advances the Raft log and changes no key. It fails without the fix.
