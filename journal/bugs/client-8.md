# client-8: under `nelfs run`, the kernel applies a mutation to the former file of that name

State: fixed

## Found by

The client tester.

## Symptom

After another client has replaced a name, the server acts on the right file, but inotify, `linkat` and `/proc/self/fd` on this client act on the old one.

## Cause

The lookups of a predicted mutation are answered from the node table, and the server does not verify those nodes.

## Fix

The mutation carries the IDs of the directories and files that the kernel was given. The server gives ESTALE, without an effect, if one has lost its name, and the kernel then walks again with real lookups. That costs two more round trips, only after such a change.

Ending the prediction would also have fixed it, at one more round trip for every mutation.

## Test

`TestMutationsReachTheCurrentInodes` in `test/preload`, and `library_acts_on_stale_entries.py`.
