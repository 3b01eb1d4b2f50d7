# Replacing a replica with two copies throughout

Moving a standby meant `remove-replica` and `add-replica`, with one copy in between: 44 hours for 33 TB. [docs/design/replication.md](../docs/design/replication.md#replacing-a-replica) describes the result.

| Option | Verdict |
|---|---|
| Two standbys in the record and in the log's shipping | Every wait, lease and takeover rule would be doubled, for a state that lasts a second |
| Copy to the new server first, then swap the two in the map | The old standby is dropped before the new one is ready. That is only seconds, but a failure in them needs `force-primary` |
| Attach the successor, and hold the replies until the record names it | The primary's position would pass the old standby's, and the next floor in etcd would make that one stale |
| The last round, the checkpoints and the record's change in one pause | Chosen. Nothing changes while the record may name either |

The swap waits for the command, although the primary could make it by itself. A mount of 06d6d31 ignores the map's `replacement`, so it could not follow a failover to the successor until the
command has changed `servers`. That window is now the time of one change of the map.

The record's `retired` field already kept a replica from taking over. Setting it in the swap's own write makes the swap a fact that every later primary can read, so the map needs no second state.

A first version told the primary its peers from the role's loop. The old standby loses its attachment in the swap, and asks to join within 50 ms. That could have come before the loop's update, and dropped the
new standby. The primary now reads its peers when a replica joins.

Not built: a failover during the first copy restarts it, and the new copy compares all data that it already has.
