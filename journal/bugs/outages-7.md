# outages-7: a killed process's library call blocks `nelfs upgrade` on a hard mount

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

A process under `nelfs run` is killed while its `stat` waits for a paused server. No process waits afterwards, but `nelfs upgrade` gives up after 40 s, until the server returns. Without the library it succeeds.

## Cause

The process waits on its channel, not in the kernel, so it exits before the mount has seen its signal. `IsKilled` is false for a thread that is gone, so the request waits on, and its channel stays open.

## Fix

The channel is gone ([library-channel.md](../library-channel.md)). Each request of the library is an upcall, in which a killed thread stays until the mount has seen its signal.

## Test

`killed_library_call_blocks_upgrade.py`.
