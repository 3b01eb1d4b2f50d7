# Export rules

## The problem

Every enrolled host could mount every volume for writing, and a host's root user can claim any uid. So a vendor's render node could read another client's show.

## Where a host's groups live

| Option | Result |
|---|---|
| In the map, added at each join | Lost. 4,000 joins make 4,000 versions that every mount fetches, and a new host is refused until its version has reached the servers |
| In the certificate alone | Needs no change of the map, and holds from the first connection. But 4,000 enrolled hosts would have to be revoked and join again |
| Patterns of names, such as `render*` | Lost. A host chooses its own name with a shared token |
| In the certificate, with a table in the map that replaces it | Chosen |

## Where the server checks

| Option | Result |
|---|---|
| Refuse the connection of an excluded host | Lost. Its calls would wait 25 s, or for ever on a hard mount, and so would `ls` of the mountpoint on a mount of 06d6d31. It could not replay a write that was acknowledged either |
| Before the reply table | Lost. A retransmitted mutation that has run would get `EROFS`, although it took effect |
| Where the user is resolved | Chosen. That follows the reply table, precedes each use of the tree, and is where a revoked user is refused |

An open or `access` for writing is refused only after its walk and its permission check, so that a missing file gives `ENOENT`, as on a read-only mount.

A connection's rights are constant, and a change ends the connection. That also ends its attachments at caches, which so need no rules of their own:
they answer no call that needs write access, and the primary refuses to attach an excluded host. It replaced the separate closing of a host's connections after `grant-root`.

## Gaps

- An excluded host can still open a session, and see the volume's log position advance.
- `df` and `/proc/mounts` do not show that a host is read-only.
