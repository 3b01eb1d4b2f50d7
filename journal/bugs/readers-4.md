# readers-4: a read-only host's store is written once that host has no access

State: open

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

An export rule makes a host read-only, and a program there then stores to a shared mapping, through an earlier `O_RDWR` descriptor. A second rule takes all access from that host before the writeback. The store is written, and other hosts read it.

## Cause

Since [readers-2](readers-2.md), `coherence.Manager.CheckWriter` refuses an owner's writeback that gets `EROFS`. It still permits one that gets the `EACCES` of a host without access, and the ownership does not record that its host was read-only.

## Test

`excluded_host_writes_read_only_stores.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A host becomes read-only, stores to a shared mapping through an earlier descriptor, and loses all access before the writeback | That store is written | End that host's programs |
