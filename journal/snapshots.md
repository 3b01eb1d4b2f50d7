# Snapshots

## The problem

An artist could not get yesterday's file back without an administrator. `volume add` refused a read-only snapshot, and a user deleted a file from a writable clone. A studio wants 24 hourly and 14 daily snapshots of 60 volumes: 2,280, on 4,000 workstations.

The options below were weighed on paper; only the chosen ones were built.

## Making the tree complete

| Option | Result |
|---|---|
| A writable snapshot of the tree and its log, then an ordinary recovery | Needs no pause. Lost: it needs writable snapshots and a recovery for each, and the two replicas' copies would differ |
| Only the storage's own freeze | Lost. It can keep half of a large write, or a `mkdir` without its mode ([journal-40](bugs/journal-40.md)) |
| **The pause that ends a catch-up**: undo the in-place writes, grant no log reservation, wait for the standby's tree | Chosen. A mutation pays two atomic additions, so that it waits before its locks |

Each file system is synced before the pause, so that the freeze has little to write. A drain that takes 0.5 s is given up and tried again, with up to 2.5 s, so one slow `fallocate` cannot hold all other calls. The storage command gets 10 s and not 2 s: on a slow LVM, a limit of 2 s would give no snapshot at all.

## Where the list lives

| Option | Result |
|---|---|
| Each snapshot a volume of the map | Lost. A mount of 06d6d31 would mount all 2,280, with as many sessions |
| Only on the servers | Lost. `ls` would need a connection, and a search of all servers that ever had the volume |
| **One commented line for each volume in the map** | Chosen. A round of the schedule is one version of the map |

The price is that no snapshot is taken while the authority is down.

## Mounting at the first use

| Option | Result |
|---|---|
| autofs | Lost. Not every kernel has it, so it could not be tested here |
| `NAME` as a symlink whose `readlink` mounts | Lost. `ls -l` mounts all 38, and `cp -r` copies the link |
| Waiting for the mount in the lookup | Deadlocks: the kernel holds the name or the directory's lock, which `mount` needs |
| **`ESTALE` from inside the placeholder, and a wait in the revalidation of the kernel's one retry** | Chosen |

The index has its own process. In the mount process, its connection would have to be part of the handoff, and a walk of that process to a snapshot would wait for itself.

At first no `stat` of a placeholder mounted it, as with autofs, and `cp -ax` then skipped every subdirectory ([checks-2](bugs/checks-2.md)). Mounting for every `stat` would make `ls -l` mount all 38. Exempting every process that has just listed them broke `rsync` and `os.fwalk` ([checks-13](bugs/checks-13.md)). So only `ls` and the shells get the placeholder's attributes, which the map has.

## Two copies

A snapshot on the primary alone is lost with that server, which is when it is needed. So the standby takes one in the same pause. The two are separate read-only volumes with their own file IDs; sharing those would need the standby's aliases at that moment. A workstation therefore stays with one copy until that is silent.

## Measurements

Single runs on a busy machine, before the pause made new mutations wait ahead of their locks.

| What | Result |
|---|---|
| The pause with `lvcreate` of a thin snapshot, on Linux 6.1 in an emulator (`TestSnapshotOnLVM`) | 0.63 to 0.72 s, on XFS and ext4 |
| The pause with `fsfreeze` and a copy of a loop image, while a mount of 06d6d31 creates files | 0.12 s |
| The first `cat` in a snapshot, with both mounts; the second | 91 ms; 3 ms |
| A map with 60 × 38 snapshots (`BenchmarkParseMapWithSnapshots`) | 342 kB, parsed in 23 ms |
| The index process | 34 MiB resident, with the pages of the binary that it shares |

A wrong guess: a read-only volume's state would be small by itself. It took 88 MiB, for reserves that only a writable tree needs.

### A million files

Commit 74bacf54, on two CPUs of a busy machine, in three alternating runs. Each volume is an ext4 image of empty files, 1,000 to a directory, on XFS. The storage
command freezes it and runs `cp --reflink=always`. The writer creates 4 KiB files serially through a mount. The number of files makes no difference.

| Milliseconds | 1,000 files | 1,000,000 files |
|---|---|---|
| The pause that `nelfs snapshot create` reports, idle | 112, 112, 108 | 119, 95, 98 |
| The same beside the writer | 122, 129, 98 | 116, 87, 124 |
| The writer's slowest file | 129, 137, 157 | 134, 90, 212 |
| The whole command, beside the writer | 277, 259, 222 | 308, 193, 263 |
| The first `ls` of 1,000 names in that snapshot | 296, 307, 258 | 265, 242, 304 |

With thin LVM on Linux 6.1, in an emulator with two of those CPUs and a nearly empty volume, `TestSnapshotOnLVM` paused for 1.16, 1.73, **2.05** and 1.03 s on db93fd2c. Much of that is the emulator's:
alternately in one guest, `lvcreate --snapshot` alone took 1.18, 0.92, 1.52 and 0.86 s, and the pause 1.72, 0.79, 1.77 and 1.92 s. No machine with a real device-mapper was available.

A million files on LVM, and a mirrored volume of that size, were not timed.

## Gaps

- `volume move` does not copy snapshots. The old server keeps serving them.
- The index process keeps its binary through `nelfs upgrade`, until the next mount.
