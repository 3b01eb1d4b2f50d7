# Recovering etcd from one member

The surviving member may have been down while a primary dropped its standby. Its record then names a stale replica as in sync,
and that replica takes over within 2 s of the recovery if the primary is not running. A test with real servers showed it.

| Option | Verdict |
|---|---|
| Tell the administrator to start the latest primaries first | What the manual did. A mistake loses data silently |
| Flag the records as unconfirmed | Servers of the first release ignore the flag |
| Compare the two disks' epochs and positions | Opening a former primary's disk starts an epoch, so a stale disk can have the higher one |
| Delete all records before the member serves a client | Chosen. A lost record was already a safe state, in the first release too |

`coordinator recover` then restores the record of each primary that holds its lease, which proves that nothing has taken over.
The price is that a volume without a serving primary needs `force-primary`, even if the member was not lagging: nothing shows that.
