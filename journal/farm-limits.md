# What gives first with 4,000 mounts

## The questions for a cluster

One machine holds neither 4,000 mounts nor links that can fill, so these need the 125 workstations and 13 servers of [farm.md](farm.md#the-final-comparison).

1. Where does a workstation's CPU time go at the peak, now that it decides the last worker?
2. What gives first when all workers share one log, one lock and one directory, and when 10% of their operations change the hot files?
3. Does a cache that is killed, paused or cut off at the peak fail a call, or add more than 100 ms to one?
4. Does every result stay right through the brief's three failures: a 10 s pause of the hot server, its restart with 8 million open files, and a revocation?
5. What gives with 60 volumes on each mount, and with 24 caches instead of 12?

A working set of ten times the servers' memory needs disks and memory of their own, but no more than five servers and ten workstations.

That cluster left four questions, for one with 1,024 mounts on 32 workstations, and seven servers:

6. Do more concurrent reassertions and paced refreshes shorten the slow period after a restart?
7. Do hedges after an overdue heartbeat shorten the calls that a paused or cut-off cache has?
8. What do 60 volumes cost a mount, while the servers have descriptors enough?
9. What gives with that working set?
