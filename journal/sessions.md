# Sessions, deadlines and failing fast

## One session for each volume, not for each server

The reply table must travel with a volume's log for mirroring and moving. One connection for each volume also keeps a hung disk's backpressure away from the server's other volumes. The cost is more connections on servers with many volumes.

## Failing fast

After one timeout, callers queued in the kernel must fail at once, or each waits 25 s in turn. The first idea was a background probe, such as a stat of the root, that ends the outage. It is wrong for a hung disk: the root is in the inode cache, so the probe succeeds while real calls hang. Instead the timed-out call is its own probe. It keeps its slot, is retransmitted with an expired deadline, and the outage lasts until it is answered. That also settles the slot and gives the real outcome for the log.

A backoff of up to 2 s would fail calls just after the server's return. A failing call therefore triggers a dial and waits up to 250 ms for it, for at most a fifth of the time, so that a kernel queue still drains.

## No late effects

Locks on the affected names hide a running mutation from lookups, but not from a stat of the parent directory (mtime, link count). Making every stat of a directory wait for its entries' mutations would put two flushes into each path walk of a busy build directory. Only a mutation that is past its deadline can have been reported as failed, so the gate blocks calls only then. It costs one atomic load and one clock read.

The deadline is on CLOCK_BOOTTIME. A hypervisor that stops that clock during a pause defeats it for other clients; the caller's own later calls are still safe, because its new connection fences the old one.

## Rollback detection

A bare log position is not enough: a new client can push the rolled-back log past the old position before an old client connects. The server keeps the end position of each start (epoch) and a random nonce. The witness has an HMAC, so that a host cannot stop a volume by inventing an epoch or a position (the first version sealed only the epoch), and so that after `accept-rollback` changes the secret, old witnesses are ignored.
