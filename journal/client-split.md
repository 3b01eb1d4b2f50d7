# The parts of the client

## Problem

`internal/mount/client` had 5,400 lines around one type. Any method could reach any field, and the state of recalls was a part of the table of holds.

## Options

| Option | Assessment |
|---|---|
| A lock for each part | A reply changes holds, retained writes, recalls and the lease in one step. Several locks would need an order and new invariants |
| Parts without a lock, or with the client's | Chosen. No interleaving changes, so the simulation and the injected bugs check the same behavior |

| Package | Has | Needs of the client |
|---|---|---|
| `admission` | Slots and tokens | Nothing |
| `holdcount` | Holds, and queued releases | Nothing |
| `retained` | Writes that are not durable yet, and losses | Nothing |
| `secondary` | The pool of further connections | Nothing |
| `recalls` | The queues of recalls, and overdue ones | Its lock |
| `calllog` | Log lines about failed calls | Two queries |
| `writeback` | Dirty pages | Its lock, a call, and three other methods |
| `transfer` | Reads and writes in parts, and the read window | A call, and three other methods |
| `expiry` | Timeouts, and the server's progress | Its lock, and six methods |

The client keeps the connections, the calls on them and the page lease, in about 2,950 lines. Three things changed with it. A recall now tells its connection from a later one by a generation of the holds. The count of abandoned calls was a copy of a map's length. The read window has a lock of its own, which only replies with data take.

The tests stay in `client`, since they script a server and need the whole.
