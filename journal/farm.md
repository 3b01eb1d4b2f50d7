# The farm job as a benchmark

## The question for a cluster

When 4,000 real mounts of 06d6d31 start one job together, now with a program that maps large libraries, is the time in the workstations, in one server, in shared files or in the tail? And does every result stay right if the largest show's primary is killed at the peak? One machine cannot say: its mounts take the CPUs that the servers need, and all its servers share one memory bus instead of having a link each. The smallest cluster that answers it has 125 machines with 32 mounts each, and five servers.
