# The send window after drops

## Problem

The [memory bounds](memory-bounds.md) halved a job's window for each round trip with drops, and restored it at the next result. That had three faults.

- A full worker drops rows for a whole expert call, while another worker's results arrive. Each halving then stayed, and a step took [12 to 27 calls](bugs/JB801-other-results-collapse-window.md) instead of 2.
- The window grew only with results, so a small one needed many slow calls to recover.
- Two-call steps had got the fixed window of one-call steps. A large dispatch then needed a dozen round trips: 1.46 s instead of 0.33 s at a link latency of 25 ms.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| End a series of drops only at a result from the machine that has dropped | A source none of whose rows fit gets no such result, and a relay's queue gives one for each record |
| A window for each machine | A token's tree has up to dozens of them, and the router's order would block the other tokens anyway |
| No window, and a backoff for each token | Each source would repeat its whole window every 200 ms |
| **Subtract the dropped tokens, and grow when drops are overdue** | Chosen |

The limit is the number of tokens that the machines have accepted, whatever answers in between. One round trip lowers it by at most half, since a round trip can be an expert call too.
A drop returns much sooner than a result, so its absence is the earliest sign of free space. After a backoff and two round trips of a drop, the limit is higher by 1, and that difference doubles with each further round trip.
The backoff doubles with each round trip that has drops, and halves with each 16 results, so a lasting bottleneck costs about one probe for each 16 results.

A two-call step has no fixed window any more, only this limit. Its terms never had one, and are as large as its rows. A relay at a link of 10% peaked at 66 MiB with and without the window, for three ranks
with 20 MiB each; the limits of the buffers are what bounds it. A window that exempts the tokens on the wire was rejected unbuilt: it needs the round trip, which a first step does not know.

## Results

Real processes on 32 idle AMD EPYC vCPUs, three alternating runs of `experiments/send_window.py`. The later commit is a6679ce2, which also has the [changes of the backups](backup-flow-control.md#relays).

| Case | Figure | 0.5.0 | After |
|---|---|---|---|
| `reference` | Step p50, s | 0.90, 0.91, 0.95 | 0.90, 0.94, 0.92 |
| | Highest load ratio | 0.96, 0.99, 1.03 | 0.95, 0.95, 0.94 |
| `fast` | Step p50, s | 0.29, 0.31, 0.35 | 0.29, 0.32, 0.37 |
| | Load ratio p50 | 1.38, 1.36, 1.43 | 1.38, 1.36, 1.37 |
| | Highest load ratio | 1.53, 1.45, 1.74 | 1.50, 1.53, 1.49 |
| `fast_inline` | Step p50, s | 0.72, 0.80, 0.72 | 0.68, 0.59, 0.64 |
| | Load ratio p50 | 1.69, 1.73, 1.61 | 1.54, 1.59, 1.63 |
| `two_call` | Step p50, s | 0.37, 0.45, 0.45 | 0.43, 0.46, 0.46 |
| `two_call_latency` | Dispatch p50, s | 0.33, 0.32, 0.33 | 0.34, 0.32, 0.32 |
| | Step p50, s | 0.61, 0.59, 0.60 | **0.72, 0.70, 0.69** |
| `large_backup` | Step, s | 6.2, 6.2, 6.2 | 6.2, 6.2, 6.2 |

The whole step at 25 ms is still 0.1 s slower. Its copy of 56 MiB needs four windows of the holder, which fits that difference but was not traced.
The step of JB801 takes 4 or 5 calls on a loaded host. The worker admits at most about half of its 4,000 rows at a time.

## Regressions that were noise

- **The load ratio.** Earlier series had shown a highest ratio of 1.50-1.67 instead of 1.40-1.50 on unlimited links, and of 1.00 instead of 0.93 for `reference`. The highest step of 0.5.0 alone ranges from 1.45 to 1.74, and from 0.96 to 1.03, above.
  Three pairs on a loaded host showed no difference before this change either: 1.41-1.48 against 1.51-1.57 for 0.5.0. Rows that waited for a holder did lose their paths, which can raise the ratio, and now keep them.
- **Deep pipelines.** One simulated run had lost 6%. The simulator is deterministic, but a small change reorders the whole run. These are the tokens a second of seeds 3 to 12 of
  `simulate --torus 4x4x4 --tokens 8 --window 32 --steps 128 --hidden 7168 --link-rate 10Gbit --link-latency 100us`:

| Later calls may fill | Mean | Range |
|---|---|---|
| A window each (0.5.0) | 269,000 | 245,000-306,000 |
| 1.5 windows together | 270,000 | 212,000-316,000 |
| 50 windows together | 282,000 | 247,000-331,000 |

The means differ by about their standard error of 10,000, so the factor stays.
