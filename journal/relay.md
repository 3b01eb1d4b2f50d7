# Reaching a server through another

## The problem

A workstation that could not reach a volume's primary timed out, although other servers could reach both ([journal-36](bugs/journal-36.md)).

## Options

| Option | Assessment |
|---|---|
| A failover at the workstation's request | One bad link would move a volume away from 3,999 others, and an unmirrored volume has nowhere to go |
| A cache forwards the calls | It has no session, mutations or recalls, and would have to be trusted with writes |
| TLS inside TLS | Twice the encryption, and the inner connection could not be polled or sampled |
| TLS for the request, then raw bytes | Chosen. The workstation's certificate admits it, and the mount's code sees an ordinary socket |

Only the last was built.

## When to use it

| Option | Assessment |
|---|---|
| Race a relayed dial against each slow direct one | A restart makes 4,000 mounts dial four times a second. Each would cost another server a handshake, and wait for its answer |
| Only after a TCP timeout | Misses a firewall that rejects, and a path that loses only large packets |
| A search in the background, after 2.5 s of failures | Chosen. It needs a whole handshake with the target, so a paused or overloaded server gets no relay. A server that was last relayed is searched for each second ([replicas-5](bugs/replicas-5.md)). Any other that is down for ten minutes costs each mount at most 52 handshakes with others, in a test |

## Result

`TestWorkstationReachesPrimaryThroughAnotherServer` blocks one of two loaded mounts from the primary. In one run on a busy machine, no call failed, and the slowest took 15.5 s
(16.8 s on a mirrored volume). 12 s of that is the wait for a silent connection, which must outlast a paused server.

With 40 busy mounts whose packets to a mirrored volume's primary were dropped, no call failed or was repeated in three runs, and each mount's slowest took 15.9 to 18.1 s.

The proxies of all other tests refuse relay connections, so their partitions still cut every path.

## Not done

- The volume does not switch its primary when most of its mounts are relayed, and `nelfs status` does not show relays.
- The mount tries no relay until its connection has been silent for 12 s. Starting the search at the first stall would save about 3 s.
- A partition that begins just after a long outage of the server can wait up to a minute for its search, unless a direct dial has succeeded in between.
- It was not run with thousands of mounts.
