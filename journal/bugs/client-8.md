# client-8: under `nelfs run`, the kernel applies a mutation to the former file of that name

State: open

## Found by

The client tester.

## Symptom

After another client has replaced a name, the server acts on the right file, but inotify, `linkat` and `/proc/self/fd` on this client act on the old one.

## Cause

The lookups of a predicted mutation are answered from the node table, and the server does not verify those nodes.

## Attempts

None yet: there was no time.

## Test

`library_acts_on_stale_entries.py`, which is expected to fail.
