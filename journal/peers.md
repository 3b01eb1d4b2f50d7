# Against MooseFS, CephFS, sshfs and NFS-Ganesha

The aim is twice the speed of the best of them, with their default caches. nelfs reaches that in a real build under `nelfs run`, and in calls a second against Ganesha.
It is level with sshfs in the generated build and the render under `nelfs run`, and loses every other generated job and the no-op `make`, by up to 3.6 times. Its CPU time for a call is about Ganesha's.

## On 33e721c5

Medians of three rounds; CephFS ran in the first only. **Bold** misses the aim. ‡ is the mean of two runs in the first comparison, and † is explained there.

| Milliseconds | Local | Mount | `nelfs run` | MooseFS | CephFS | sshfs | Speed ÷ the best peer's: mount; `nelfs run` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Git 2.39, `make -j24` | 9,410 | 32,300 | 21,000 | 47,000 ‡ | | 45,900 | **1.4**; 2.2 |
| Its no-op `make` | 125 | 913 | 724 | 1,160 ‡ | | 488 | **0.53; 0.67** |
| Build | 219 | 1,070 | 884 | 3,610 | 3,880 | 885 | **0.82; 1.0** |
| Import | 83 | 803 | 596 | 381 | 3,230 | 222 | **0.28; 0.37** |
| Render, on two mounts | 32 | 686 | 608 | 30,600 † | wrong † | 594 | **0.87; 0.98** |
| Git | 31 | 948 | 873 | 760 | 11,600 | 576 | **0.61; 0.66** |
| Copy | 13 | 820 | 891 | 509 | 1,960 | 359 | **0.44; 0.40** |
| Extract | 12 | 730 | 631 | 323 | 671 | 299 | **0.41; 0.47** |

| Mix, without mutations | nelfs, calls/s | NFS-Ganesha | Ratio | nelfs, µs of CPU time for each | NFS-Ganesha | Calls for each CPU second, ratio |
|---|--:|--:|--:|--:|--:|--:|
| `stat` | 54,200 | 23,300 | 2.3 | 67 | 67 | **1.0** |
| Render | 52,600 | 25,300 | 2.1 | 72 | 66 | **0.92** |
| Build | 61,500 | 26,500 | 2.3 | 61 | 68 | **1.1** |

Ganesha keeps only 1.6 to 1.8 of the four CPUs busy, and nelfs 3.3 to 3.9; that is the whole difference in rate. Why it does not use the rest was not traced.

All runs, in their order. The host withheld 101, 51 and 6 vCPU-seconds from the rounds of the jobs and servers, and 127, 16 and 11 from those of the real build, so the third is the best estimate of an idle machine.
MooseFS's two slow builds are unexplained; it took 1.1 s in the first comparison.

| Case | Local | Mount | `nelfs run` | MooseFS | CephFS | sshfs |
|---|---|---|---|---|---|---|
| Build | 236, 210, 219 | 1,101, 1,073, 1,013 | 927, 859, 884 | 1,026, 3,610, 5,712 | 3,876 | 909, 885, 878 |
| Import | 68, 85, 83 | 803, 908, 781 | 682, 596, 545 | 381, 406, 336 | 3,231 | 225, 222, 213 |
| Render on one mount | 36, 32, 20 | 716, 727, 485 | 581, 584, 373 | 825, 845, 540 | 2,085 | 761, 647, 512 |
| Render on two | 33, 32, 31 | 775, 686, 654 | 655, 608, 465 | | | 699, 594, 556 |
| Git | 39, 31, 28 | 1,220, 948, 787 | 1,167, 873, 709 | 977, 760, 658 | 11,552 | 1,098, 576, 498 |
| Copy | 23, 13, 11 | 1,335, 820, 669 | 1,259, 891, 630 | 945, 509, 367 | 1,962 | 455, 359, 328 |
| Extract | 15, 12, 11 | 795, 730, 513 | 837, 631, 528 | 333, 323, 220 | 671 | 299, 332, 284 |
| Real build | 9,413, 9,557, 8,456 | 44,041, 32,304, 29,798 | 21,003, 20,305, 22,985 | | | 46,727, 45,710, 45,938 |
| Its no-op `make` | 152, 125, 113 | 950, 841, 913 | 724, 692, 784 | | | 488, 500, 454 |

| Mix | nelfs, 1,000 calls/s | Ganesha | nelfs, µs of CPU time for each | Ganesha |
|---|---|---|---|---|
| `stat` | 43.3, 54.2, 68.5 | 23.3, 22.4, 23.8 | 77, 67, 57 | 67, 70, 65 |
| Render | 47.8, 52.6, 62.8 | 23.9, 25.3, 26.9 | 74, 72, 63 | 71, 66, 60 |
| Build | 53.9, 61.5, 71.2 | 26.5, 25.8, 30.6 | 63, 61, 55 | 68, 70, 60 |

## What each one promises

`compare.py semantics`, in one run. Flushes are counted on the server's device, for 100 serial calls: fewer than one for each shows that a call returns before it is durable.
No power was cut. For a stale answer, the second mount reads the state, the first changes it, and the second reads again at once.

| | Local ext4 | nelfs | MooseFS | CephFS | sshfs |
|---|--:|--:|--:|--:|--:|
| Flushes for each `mkdir`; `rename`; `unlink` | 0 | 1; 1; 1 | 0 | 0; 0.01; 0.03 | 0 |
| Create, write and close | 0 | 2 | 0 | 1.9 | 0 |
| The same with `fsync` | 2 | 2 | **0** | 3.9 | 2 |
| Stale of 100: a new name; overwritten data | 0 | 0 | 0 | 0 | 0 |
| The size while the writer has the file open | 0 | 0 | **100** | 0 | **100** |
| The size after its close; a mode; a removed name | 0 | 0 | 0 | 0 | **100** |
| Lost or torn of 1,000 appends from two mounts | 0 | 0 | 0 | **451** | **18** |

Only nelfs makes a change of a name durable before it answers. CephFS flushes a file's data at `close`, and MooseFS not even at `fsync`.
Ganesha was only read from here. Its cache is in the server, so it is stale only if something else writes to the tree; an NFS client adds a cache of its own.

## Why nelfs loses

The counts are from `nelfs run --profile` and the device's statistics, on 74bacf54 and two CPUs of a busy machine.

| Case | Cause |
|---|---|
| Import, no-op `make` | Serial lookups, which the peers answer from the kernel's cache. About 10,000 of the import's 13,400 round trips are lookups, with its preparation. The server has 5% of the waiting time; the rest is in the client and the wake-ups between them |
| Copy | 370 flushes for 75 files in 14 directories: for each file a create, the sync after `copy_file_range`, `utimensat` and an ACL. The disk has 38% of the waiting time. There are 17 round trips for each file |
| Extract | 354 flushes for the same tree, of which 266 are `utimensat`, `chown` and `chmod`. The disk has 41% |
| Git | Not profiled here. It also creates files, and then looks each one up |
| CPU time against Ganesha | nelfs's is nearly the same in all mixes, which points to the cost of a message. It has TLS, and has the kernel walk and check each path as the caller. Ganesha has no TLS, and walks its own cache. See [call-cpu-time.md](call-cpu-time.md) |

By those shares, a copy without any flush would still take longer than on sshfs. The peers gain from a cache on the workstation, and from changes that are answered before they are durable.
nelfs's promises exclude both.

## Method

Debian 12's MooseFS 3.0.117, Ceph 16.2.15, sshfs 3.7.3 and NFS-Ganesha 4.3, over loopback, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and Linux 6.18.
Each file system has one server and one copy of the data, on a loop device of its own: journaled ext4, or BlueStore for Ceph. Only nelfs encrypts; sshfs runs without SSH.
CephFS uses `ceph-fuse`, because the machine's kernel has no client for it, and that kernel client may be much faster. It has no NFS client either, so Ganesha ran no job.

A second mount writes each job's inputs and checks its results. A round starts all servers anew, and runs each case on all of them in a random order. Each command below is one round.

```sh
# A policy-rc.d that exits with 101 keeps the packages from starting their services.
apt-get install --no-install-recommends moosefs-master moosefs-chunkserver moosefs-client sshfs openssh-sftp-server socat \
  ceph-mon ceph-mgr ceph-osd ceph-mds ceph-fuse nfs-ganesha nfs-ganesha-vfs fuse3 iproute2
make build
test/peers/compare.py jobs shared-render semantics    # 8 CPUs for the workstation, 4 for the server, --job-size 30
test/peers/compare.py build --client-cpus 0-23 --server-cpus 24-31 --archive SOURCES.tar --build BUILD --check CHECK
go test -v -tags ganesha ./test/scale -full -files 20000 -duration 1500ms -server-cpus 4 -run Ganesha/=60
```

The real build is Git 2.39.5, from `apt-get source git`, without its test scripts, translations and symbolic links: 1,493 files. `BUILD` is
`make -j24 NO_CURL=1 NO_EXPAT=1 NO_GETTEXT=1 NO_OPENSSL=1 git`. `CHECK` runs the program and hashes its `.text` section, which was equal everywhere.
Redis, which [job-figures.md](job-figures.md) used, does work in its second `make`. sshfs failed to unpack a dangling symbolic link, so the archive has none.

Both servers get 4,000 connections with one call in flight, for paths of depth 8 with Zipf popularity, and every answer is checked. The mixes are those of `nelfs bench server` without
their mutations. Ganesha gets one NFSv4.0 COMPOUND for each call, and no open state, while nelfs also tracks and releases each reference and open file.

## The first comparison, on 74bacf54

Milliseconds; all runs in their order. The host withheld 35, 3 and 15 vCPU-seconds from the jobs' rounds, and 87 and 32 from the build's.

| Case | Local | Mount | `nelfs run` | MooseFS | CephFS | sshfs |
|---|---|---|---|---|---|---|
| Build | 208, 180, 213 | 1,105, 984, 1,056 | 847, 749, 822 | 1,119, 848, 1,069 | 3,784, 3,180, 3,888 | 849, 727, 881 |
| Import | 69, 69, 77 | 782, 686, 843 | 501, 510, 595 | 299, 306, 351 | 3,293, 2,571, 2,974 | 256, 211, 224 |
| Render on one mount | 35, 33, 34 | 588, 598, 619 | 535, 515, 486 | 705, 731, 770 | 1,763, 1,401, 1,943 | 628, 684, 610 |
| Render on two | 33, 30, 36 | 799, 777, 678 | 659, 577, 608 | 30,600 † | wrong † | 724, 529, 504 |
| Git | 34, 28, 27 | 842, 738, 790 | 708, 644, 693 | 655, 617, 738 | 7,044, 10,639, 8,678 | 563, 445, 470 |
| Copy | 13, 12, 11 | 691, 651, 746 | 650, 679, 675 | 451, 379, 446 | 1,191, 1,247, 1,451 | 280, 264, 304 |
| Extract | 10, 14, 12 | 485, 524, 584 | 552, 486, 559 | 253, 317, 355 | 398, 375, 498 | 275, 253, 289 |
| Real build | 8,784, 7,664 | 39,738, 35,966 | 27,428, 21,912 | 47,254, 46,776 | | 49,125, 46,884 |
| Its no-op `make` | 129, 109 | 974, 1,017 | 903, 763 | 1,210, 1,114 | | 590, 447 |

† On two CPUs of a busy machine. MooseFS took 30.6 to 30.8 s with 5 frames and with 30, which looks like a timeout. CephFS's log had 3 lines of 5, and 15 of 30.

The one round of the real build that included CephFS was ended after 260 s with no result; the others took 175 and 188 s. So CephFS has only one run of it, at `-O0` with `-j3` and everything on two CPUs of a busy machine:
31 s locally, 74 s under `nelfs run` and 82 s on CephFS, with no-op `make`s of 0.10, 0.65 and 0.83 s. The lead of nelfs is much smaller when CPUs are that scarce.

| Mix | nelfs, 1,000 calls/s | Ganesha | nelfs, µs of CPU time for each | Ganesha |
|---|---|---|---|---|
| `stat` | 79.8, 73.9, 68.4 | 27.4, 24.6, 25.1 | 50, 53, 54 | 57, 64, 62 |
| Render | 74.4, 67.9, 69.2 | 30.8, 31.1, 26.6 | 53, 58, 57 | 53, 53, 65 |
| Build | 76.2, 75.8, 71.0 | 33.2, 29.1, 29.1 | 52, 53, 55 | 55, 63, 66 |
