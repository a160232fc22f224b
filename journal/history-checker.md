# The history checker

## Problem

The simulator and `hulmesh bench` share code and assumptions with the node. The promises needed a
check that knows only what a user knows, on real processes. The rules were written from the promises
alone, before the first run and without reading the node. All figures here are from real processes
on 32 cores with a load average of 250 to 440.

## Design

| Question | Options | Choice |
|---|---|---|
| What explains a refusal? | The cluster's own `dead_machines`, or the injected faults | The faults. Trusting the status would excuse every false eviction. Only `attach`, which injects nothing, uses the status. |
| Schedule | Faults at independent random times, or episodes with a recovery between them | Episodes. With constant overlap nearly every refusal and failure is excusable, and the check says little. `storm` overlaps five faults on three known machines. |
| Record | Digests, or rows | Rows, so that a report names the token. Inputs are regenerated from seed, group and sequence. |
| Load | Large rows, or slow links | Slow links (2 to 20 Mbit/s) and 32 to 128 values a row. A step takes 30 to 400 ms on a small torus, so a fault lands inside one, and NumPy verifies every row. |
| Exact sum | Integers, or floats | float64 when the terms span at most 38 binary orders; otherwise `math.fsum`, rounded to odd by its residual. 0.2% of the weights are scaled by up to 2^60 to exercise both. |

## What it found

About 1,000 faults on 8 to 64 processes, 56 on 512 and 10 on 1,000 gave no wrong row, no step out of
order and no lost row.

| Finding | Evidence | Cause |
|---|---|---|
| In two-call mode, all tokens of a rejoining rank were refused, naming healthy experts | 4 steps in 3 of the first 4 two-call runs | The rank joined after the previous epoch's dispatch barrier. It is now reported as lost; 118 faults then passed, with the failing seeds. |
| A fetch through a hot host timed out after 8 s | 2 of 186 fetches through it, none of 744 through others (2 Mbit/s, window 2) | Fetches had the lowest priority, and that host's links are always busy. With a guaranteed share of 1/16, the same schedule passed (16 faults). |
| Repair took over 40 s | One run; 11 copies were left | The same, with 512 retained steps: about 5 MB for links of 250 KB/s |
| `ResultLost` with no fault active | One fetch, 135 steps old | First guess: the starved holder. In fact the rank had no tokens, so there was no copy, and the outcome had left the history of 128. |
| Steps failed during an isolation and a split | Two concurrent runs, in the same 40 s of host overload; steps took up to 4 s before the split | The link timeout grows with the scheduling delay, so the eviction took 10 and 11 s, beyond the calls' 8 s. |

## Mistakes in the checker

- **"Through any node" was not tested at first.** A client asks the rank's own machine, whichever
  ranks it connected with. Each fetch now uses a view of the state directory that holds one machine.
  Only then did the starvation show.
- **Real-time order was too strong.** A client whose ranks are all lost lags behind its group and is
  told of old steps: 22 false reports in one split. The rule now binds calls with a served rank.
- **A wiped etcd member counted as recovered at once.** The next episode killed another member 0.4 s
  later, which is the loss of a majority. The recorder now waits for the member's `/health`.
- **The steps of a killed client were not counted** toward the retention period, so one expiry looked
  early. A step number that is missing from the record now counts.
- **`ResultLost` for a rank without rows** is accepted once the step has left the history of 128. The
  answer is misleading, but no row is lost, and the manual states it.
- With 64 retained steps, fetches late in an episode met expired results and proved nothing. The
  default is 512, and one run of the campaign keeps 8.
- A run under `nice` on the overloaded host failed steps at their 8 s timeout; even steps without a
  fault took 2 to 5 s in place of 0.3 s. The same schedule without `nice` failed none.

## Planted bugs

The first attempt used `crash_wiped` and `pause` with top-4, and took any failure as a detection. All
three builds failed, but two of them only through the starved fetch above, which the unchanged build
showed too. Each bug must now cause its own kind of violation, and the unchanged build must pass.

| Bug | First attempt | Why it escaped | What exposes it |
|---|---|---|---|
| Overlapping masks | 52 wrong results | With top-2 it escaped: the one duplicated token in 16 steps never met an incomplete sum. | The patch must also deliver duplicates, since a correct run has none; now one token of each rank. |
| Acknowledging before the backup | Missed in 18 faults | Backups overtake tokens, so they arrive long before the last rank reports. | `blocked_backup`: cut three outbound links and take a step that has no tokens on links. 5 of 6 episodes lost a result. |
| Stale epoch | Missed in 8 faults | The relays' handle and mask checks reject most stale records, and reset the link. | Fewer slots, so that masks coincide, and 128 tokens a rank: 22 wrong results in 7 faults with top-1 |

## The campaign on an idle host

On commit `b24b59d`, 8 of 9 runs passed: 182 faults on small tori, 43 at 512 processes and 9 at 1,000.
The detection timeouts of the overloaded host did not recur. The ninth run found a new fault: a client
that was stopped for 9 s could not resolve its `OutcomeUnknown`, because another group had meanwhile
filled the history of 128 outcomes. The faster host had exposed it. The notice was in the client's
socket all along, so the client now keeps the outcomes of its failed calls. The same seed then passed.
