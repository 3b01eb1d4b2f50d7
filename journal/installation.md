# The demo, an installation and an upgrade, by the manual

Each host had its own namespaces and an overlay of the machine's root (`test/deploy/testdata/boot`). A script stood in for `systemctl`, so systemd never ran the units. autofs was not tried.

| Check | 74bacf54 | 046da4b9 |
|---|---|---|
| `make demo` and `make package` in a fresh clone | Pass | Pass |
| From the .deb and the tarball to a mount; fstab, a subdirectory, `nelfs run`, `nelfs upgrade` | Pass; also a server from the .rpm | Pass |
| From the .deb of 06d6d31 under load, by the changelog: three servers, then two workstations | Pass: 3,441 iterations, the slowest 0.9 s | Pass: 2,390 iterations, the slowest 1.2 s |

In the upgrade, each workstation had a worker on an unmirrored and on two mirrored volumes. An iteration created and renamed a file, appended to a shared log, incremented a shared counter under `flock`, and read an unlinked file.
No call failed, every file, line and count was right, and the replicas were equal.

`make test-release-upgrade` passed on db93fd2c with `JOB_COUNT=1` on two CPUs: 10 of 10 scenarios and 20 scripts, with 2 expected failures.

On 046da4b9, with four CPUs, the 10 scenarios and 20 scripts passed again, but **the target failed**: in `silent_successor_leaves_stale_pages.py`, the script of the open bug
[handoffs-5](bugs/handoffs-5.md), `nelfs upgrade` had not returned 60 s after its new process got SIGSTOP. The script expects it to give up after 10 s. The cause is not traced, and the mount's log was overwritten.

An earlier run of the target, on 74bacf54 or just after, failed and was stopped. Two scenarios ran at once on those CPUs, beside a cold Go build, `mandb` and another test's clusters. In `rolling:xfs`, steps of 9 s took 45 and 81 s,
four `flock` calls got `ECONNABORTED`, and `volume compare` exited with 1 because no majority of etcd answered in time. No check of data had failed before that. Starvation is the likely cause, but the hosts' logs were not kept, so it is not shown.

## What was wrong

- A mount of a snapshot that does not exist gave the remedy for a missing volume.
- At each ordinary restart, the server and its mounts logged only "this server has no volume; check the cluster map".
- The guides said that no mount is hard, moved an NFS mount to a soft one, described the io_uring transport, and omitted `volume wait-sync` between restarts.

Still missing: no command shows which version each server and mount runs, so during an upgrade an administrator has only the uptimes in `nelfs status`.
