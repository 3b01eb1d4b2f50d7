# outages-7: a killed process's library call blocks `nelfs upgrade` on a hard mount

State: open

## Found by

The tester of outages, full volumes and projects.

## Symptom

A process under `nelfs run` is killed while its `stat` waits for a paused server. No process waits afterwards, but `nelfs upgrade` gives up after 40 s, until the server returns. Without the library it succeeds.

## Cause

The process waits on its channel, not in the kernel, so it exits before the mount has seen its signal. `IsKilled` is false for a thread that is gone, so the request waits on, and its channel stays open.

## Attempts

None was built. To count every missing thread as killed would fail the AIO requests of a thread that has exited. The request should end with its channel's exit watcher.

## Test

`killed_library_call_blocks_upgrade.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | On a hard mount, a process under `nelfs run` is killed during an outage | `nelfs upgrade` fails until that server returns | Upgrade after the outage |
