# The test runner

## Problem

`.ci/run` took 17 to 28 minutes on 32 CPUs, for about 187 CPU-minutes of work. Of its 28 recorded failures, 17 came from overload, or from tests that shared a process or a machine. `go test -p 4` limits packages: one package ran its tests one at a time and waited for real timeouts, and the next started 32 clusters at once. Lint, tests, `test/scale` and the reproductions ran one after the other.

## Choice

`test/runner` builds once, and runs each top-level test and each script as a job. No test's timeout, seed, workload or assertion changed.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Finding a job's processes | A supervisor that is a child subreaper. `getrusage` then gives the CPU time of daemons too | A cgroup needs code for two versions and for none, and a CPU cgroup turns off the autogroups that [protect the tests](test-cpu-share.md). In a PID namespace the BPF program does not work |
| Sharing the budget | One locked file for each claim, in a directory. Waiting claims count against younger ones | Byte locks as tokens have no order, so a large job starves |
| Affinity | A set of CPUs must hold the jobs that are confined to it. Tests keep the runner's whole affinity | Pinning each test changes `NumCPU`, and with it workloads and the product's polling |
| Order | Longest first, and no job passes the head of the queue | Backfilling would gain at most the difference between 499 s and the 450 s of a perfect packing, in a simulation of the first table |
| Costs | The report's own lines, looked up by package and name, then by name, then a default | A cost in each test's source would be edited with every change |
| Disk bandwidth | Clusters with disk images live on a tmpfs of the job. The start slots still bound the rest | A budget in bytes: the kernel charges writes to a loop device's file system like those to the disk |
| Programs that tests build | `test/artifact`, under a lock. `TestMain` runs once while the tests are listed | Each of about 100 processes would link `nelfs-history`, and many in `test/deploy` would run `make package` |

A job also counts as one CPU in its first 2 s, and never as less than 0.2. A test that waits for 80 s has a mean of 0.03 CPUs, so hundreds of those would otherwise start their clusters together. These constants were chosen, not tuned.

Descriptors need no budget, because their limit is for each process. Process IDs do: `pid_max` was 32,768, and one test has 3,573 threads. `test/scale` needs no exclusive phase: at its small size it took 189 s of CPU time, and no test of it asserts on speed. It keeps the default session weight and the real disk.

The step with `-io-uring` sets a module parameter, so it runs after the rest, with an exclusive claim.

## Where the time goes

The first full run had the race detector and a budget of 16 CPUs, beside other builds and tests that kept the CPU pressure at 50 to 92%. It took 537 s for 1,160 jobs and 10,536 s of CPU time. No test failed from overload.

| Part | CPU time, s |
|---|--:|
| `TestCrashAtEveryStep`, the longest job at 335 s | 1,315 |
| `TestFaultsUnderLoad`, with 21 GiB | 1,049 |
| `TestFailoverAtEveryStep` | 629 |
| `test/fault`, all tests | 2,009 |
| `test/scale`, all tests | 189 |

So CPU time is the limit, and waits are not: 10,536 s take 439 s on 24 CPUs. A profile of two scenarios of `TestCrashAtEveryStep` was flat. The race detector and system calls dominate it, and nothing could be removed without changing the test.

With an empty build cache, these steps took the following CPU time, in this order:

| Step | CPU time, s |
|---|--:|
| The runner | 32 |
| `make build` | 173 |
| `nelfs` with the race detector | 202 |
| `make package`, with nfpm | 271 |
| Installing the linter | 175 |
| `make lint` | 329 |
| Two builds of the simulation's tests, one with a patched runtime | 311 |

The test binaries took 466 s, with a partly warm cache. Only they and `nelfs` precede the first test. The rest runs beside the tests, in the quarter of the CPUs that the budget leaves.

## Results

| Run | Jobs | Time, s | CPU time, s | Failures |
|---|--:|--:|--:|---|
| `.ci/run` on 32 CPUs, beside other test runs | 1,276 | 569 | 10,955 | Three from changes to the product. `TestThousandsOfBlockedThreadsFailNoCall`, at a CPU pressure of 78% |
| The same, later. The step with `-io-uring` took 159 s of it, of which over 120 s waited for another run's job | 1,349 | 717 | 11,547 | `TestKilledClientLeaksNothing`, and a thread bound in both steps |
| Two CPUs, without the race detector, in five parts and without the step with `-io-uring` | 1,264 | about 4,300 | | [ci-29](bugs/ci-29.md) |
| `make test` on two CPUs in one run, beside other work on the rest | 1,620 | 4,775 | 3,848 | [ci-33](bugs/ci-33.md), a bug of the mount |

All but the last had a warm build cache for the dependencies. A simulation of the schedule with the second run's costs gives 531 s for a budget of 24 CPUs, and 464 s for 28. So `cpuShare` is the first thing to raise when the suite outgrows 12 minutes, at the price of more contention.

## What failed

- Five LDAP tests did not find their cluster. They start servers in a namespace that has only `/`, `/dev` and `/proc`, and now the tmpfs too.
- `TestRunCommand` expects no `libnelfs.so` beside `nelfs`, and the shared artifact had that name.
- The comparisons in `test/permission` used the cluster's directory as their local disk, which would have become a tmpfs unnoticed. They now use `$TMPDIR`.
- One test crashed in a process without a timer ([ci-28](bugs/ci-28.md)).
- `-cpus 3` first counted every runner's jobs, and waited for ten minutes without starting one. It now limits only its own.
- On two CPUs, a start cost of one CPU left room for one or two jobs. It is now at most a quarter of the affinity.
- The claims could at first take half of the memory. Beside other runs, a job with 21 GiB then blocked the queue for three minutes, with two thirds of the memory free. The limit is now three quarters.
