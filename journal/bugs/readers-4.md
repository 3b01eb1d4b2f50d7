# readers-4: a read-only host's store is written once that host has no access

State: fixed

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

An export rule makes a host read-only, and a program there then stores to a shared mapping, through an earlier `O_RDWR` descriptor. A second rule takes all access from that host before the writeback. The store is written, and other hosts read it.

## Cause

Since [readers-2](readers-2.md), `coherence.Manager.CheckWriter` refuses an owner's writeback that gets `EROFS`. It still permits one that gets the `EACCES` of a host without access, and the ownership does not record that its host was read-only.

## Fix

A refusal by the export rules has an error of its own, from which no writeback is exempt.

## Test

`excluded_host_writes_read_only_stores.py`.
