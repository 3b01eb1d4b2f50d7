# How long a writer may take to replay

A primary and one appending client were cut off from the other servers for 12 s. The primary acknowledged deferred writes until
its lease ended, 1.6 s later. The new primary gave the writer up after 8 s, so those writes were lost, with `EIO`, although
nothing had crashed and the client's calls survived.

| Option | Verdict |
|---|---|
| Acknowledge only once the standby has the write | A round trip to the standby for every append. It leaves the same loss after the restart of an unmirrored server |
| Release the file after 8 s, and accept a late replay if it is unchanged | A reader would see the file without acknowledged writes, and later with them |
| Always wait for the session's lease | A dead writer blocks readers for 60 s |
| Wait 23 s, and beyond that until some call needs a file | Chosen |

Calls survive an outage of 22 s, hence 23. Current mounts do not time out while the server reports progress. A mount of the first
release may time out if it waits for a dead writer's file after a restart; an explicit error was preferred to lost data. No mark
expires while a replay is awaited, so the writer is also given up after 23 s if there are more than 262,144 marks.

Separately, nothing bounded the time for which a server acknowledged writes while its flush hung: only the client's 32 MiB did.
Now a deferred write waits while one that is 100 ms older is not durable. A bound of 10 ms would equal the flush delay, and make
every writer wait for every flush. The cost of the bound for sequential writes was not measured.

`TestPartitionKeepsALiveClientsWrites` cuts for 15 s, with a reader waiting. With a timeout of 8 s it fails with `EIO`.
