# Ending a catch-up that the calls outrun

In the farm job a catch-up of 06d6d31 held one call for 14 s. The target is 2 s at peak load, with a catch-up that is sure to end.

## The limit of what is possible

N callers that never rest, and wait at most W, make at least N/W calls a second. If the copy is slower than that, it never ends. So some call must wait for as long as the copy
takes for one call of each caller, whatever the design. For 4,000 callers of small calls that is under a second. For eight writers of 64 MiB it is 1.3 s at 400 MiB/s, on top of the 1.5 s that such a write takes by itself.

## Options

| Option | Verdict |
|---|---|
| Halve the limit each round, down to 100 a second, with a wait of at most 0.7 s | The first design. The bound on the wait defeated the limit, which then fell to its floor. So large writes, and all calls after a minute, waited 10 s, far longer than the copy needed |
| Ship the log before the copy is complete | It needs a way to apply a record to a file that is not yet equal, and to promote or recover in that state. It raises the rate to the standby's own, but the limit above remains. Not built |
| Each reply waits until the copy has its change, as in QEMU's active mirror | It needs no rate. But every caller then waits for the round's largest write, and the last round has a call of every caller. Not built |
| Admit a share of the rate at which the standby has just copied | Chosen. The count of each round is then a fixed share of the last one's, even where many calls merge into one change, and the wait is at most twice the least possible |

The share is 3/4, and 1/2 while the copy is over 3 s behind. In a model (`pacing_test.go`), 128 callers on a standby with a seventh of their rate took 172 s with 3/4 throughout, and 81 s with both.

For the first 30 s a call waits at most 1.3 s even if that exceeds the limit, so a burst only prolongs the catch-up. The pause is shortened by the wait of the oldest call.

## Wrong guesses

- That 1.3 s would do for large writes too. A pause undoes the running ones and must compare their ranges, so it waits for them to end. Two writers of 512 MiB were released so soon that one was always running: in two of three runs the
  standby was not in sync after 50 s, against 19 to 27 s before. Such a write may now wait a second for each 64 MiB.
- That a round which is no shorter than the last shows a fixed cost, which only a longer pause can meet. The rounds of a copy that is behind have no trend, and the model paused too early. It takes three such rounds.
- That a limit makes the rounds short or steady. Those of a few large writes are neither ([suites-6](bugs/suites-6.md)), so after 30 s large writes are now held back without a request for a pause. With 0.3 to 1 s added to each round that copies data, eight writers of 64 MiB
  kept the standby out of sync for 75, 83 and 44 s before, and for 49, 48 and 45 s now, in three pairs of runs on a busy machine. A pause every 10 s was not tried: it would delay small calls too.

## Measurements

Real mounts and servers on [simulated disks](change-journal.md#measurements), each case on 4 to 10 of 32 vCPUs. The standby is stopped for 3.5 s under the load. Another mount makes one `chmod` every 10 ms.
Seconds: median (range) of three alternating runs, against commit 5fbfe53d. `volume compare` found no difference after any.

| Load | In sync: before | Now | Slowest `chmod`: before | Now |
|---|--:|--:|--:|--:|
| 4,000 threads create files through 8 mounts | 1.2 (1.2–2.0) | 1.1 (1.1–1.2) | 0.05 (0.04–0.06) | 0.05 (0.04–0.05) |
| 128 threads create in directories that the standby reads in 5 ms | 21.6 (20.8–29.4) | 24.2 (21.7–27.2) | 0.45 (0.38–0.77) | 0.72 (0.66–0.76) |
| Eight writers replace 64 MiB in each call | 10.0 (9.6–10.6) | 9.1 (8.3–9.1) | 0.42 (0.30–0.60) | 0.31 (0.30–0.45) |
| Two writers replace 512 MiB in each call | 25 and 28; one run timed out | 14.9 (13.3–16.9) | 0.59 and 1.06 | 0.06 (0.05–0.24) |

The slowest write of 512 MiB took 8.4 s (7.0–15.3), against 16.7 s. That of 64 MiB took 4.0 s (3.1–4.8), against 5.7 s (5.1–7.9) before, and 1.3 to 2.2 s while the pair was in sync. So they miss the target by up to a second. What stands in the way is the copy's rate for data, 375 MiB/s in a trace of its rounds
on four busy CPUs: it reads and hashes each block on both replicas, and sends it through one connection with `net/rpc`.

Eight mounts admit only some of the 4,000 threads at a time, so that row did not outrun the copy. Thousands of callers that do were run only in the model.
