# Enrollment, renewal, revocation and the cluster map

## Problem

A cluster took three hand-written files per host, a key generated on one machine and copied to another, and a revocation list copied to every server. A mount read its map once. That does not work for 60 servers and 4,000 workstations. Whatever replaced it had to stay off the call path, and let a mount start with nothing reachable.

## Where the cluster's state lives

These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| In etcd | Every cluster would need it, although one server with one volume is the first thing that anybody tries. 4,000 hosts would watch three machines. The key would be on all three. |
| The key on every server | Any one server's root could enroll an administrator, and servers would still have to agree on who got a name. |
| Hosts trust any server's map over TLS | One server could route every volume to itself, or drop a revocation. |
| **One authority signs a versioned map, which anybody may carry** | Chosen. |

The price is that enrollment, renewal and changes stop while the authority is down, and that its directory needs a backup. Renewing after a third of a year's lifetime leaves eight months to notice.

## Decisions

- **The revocation list is in the map.** As two documents, a server could hand out a new map with an old list, and the host would believe that it was current.
- **Export directories are in the map too.** The alternative, having `volume add` edit each server's file, loses comments, and leaves a replacement machine without its configuration.
- **The control API has its own port.** Sharing the data port through ALPN would save a firewall rule, but would let peers without a certificate complete a handshake there.
- **Hosts wait at a server** for a change. Polling every 10 s would be 400 handshakes a second and still slow; a wait of 60 s is 67.
- **One serial number prefix for all renewals.** Revoking a list of serial numbers needs a record of each, including the expired one that an open connection started with, and a restored authority lacks the later ones. The prefix is a hash of the role, the name and the number of earlier revocations, so revocation needs only the list itself. The entries can therefore never be pruned; 4 MiB holds about 70,000.
- **Key and certificate share a file,** so a renewal replaces both with one rename, and several mounts on a host need no lock.
- **Root hosts moved into the map.** With `root_hosts = ["admin1"]` in a server's file and that host not yet enrolled, any holder of a workstation token could have taken the name, and root with it.
- **`nelfs identity` moved to the control API.** It used a session on one of each server's volumes, which a server that is only a standby does not offer.

## Wrong guesses

- Hosts only pulled. An authority restored from a backup older than the other servers did not know whom to ask, and the others waited at it for a version that it would never reach. A host now gives its map to a server that is behind.
- A change returned once each server had stored the map. `volume remove` could then return before the tree was closed, and NFS might be the next writer. It now waits until each server has acted.
- Running the restore procedure found that a mount kept a file's old authenticator after `accept-rollback`, and gave ESTALE for that file from then on.
- Running the mirroring procedure found that a standby on XFS was accepted for a primary on ext4, and never caught up. `volume add` now compares the types first.
- Any server that did not confirm a change made the command fail. With 60 servers one is always down, so only those that the change concerns count now.
- A revoked server is refused by all others, so it never got the map that revoked it, and kept the clients that waited at it uninformed for a minute. It now ends their waits each time that it is refused.

## Measurements

[docs/guide/deployment.md](../docs/guide/deployment.md) has the last run. An earlier one, at a load average near 60, had 39 s for the 4,000 joins, and 4.6 s (slowest 8.4 s) for a revocation while all 4,000 followers ran. That figure is mostly the followers' own handshakes and 16,000 flushes on the one machine; it has not been measured on separate ones.

The tests' hosts have no systemd, NFS or LVM, so the procedures were also run once in an emulated Debian 12 with Linux 6.1 and all three. These worked: both units, a reload and a package upgrade under an open descriptor, SIGKILL of each service, a reboot with an fstab mount, kernel NFS to nelfs and back, an LVM snapshot and its merge, the refusal before `accept-rollback`, and a purge.
