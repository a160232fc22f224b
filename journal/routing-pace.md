# One pace rule in place of the holds, and a thread for the solver (not adopted)

The code is `experiments/routing_pace.patch`, for commit 19e9960a. It [fails a fault test](#why-it-was-not-adopted), so the router still holds and stretches steps.
"Before" is that router, and "after" the patch or an earlier version of it.

This entry continues [routing-replicas.md](routing-replicas.md). *T* is the time of the busiest link. Figures are from the planner (`experiments/routing_study.cc`) unless marked.
*Finish* is the time at which its fluid queues are empty, which a temporary counter gave. A *miss* is a step above 1.2 in which the optimizer reaches 1.2.
"Hard" is 14 of the seeds 7200-7223 of `random`, with 4 steps each; all constants were chosen on those and on the seeds of the tests.

## Problem

To keep the load promise, the root held steps for its solver and stretched them, by ten thresholds and five flags. Such a step took up to 2.5 *T*, and the solver
used up to 6 ms of each round of the root's event loop. The plan was to solve prices only between steps, and to let sources correct them with their own loads.

## Prices from between steps are not enough

Short steps already work that way, so the hard seeds at 2 Gbit/s show what it gives. Compressed rows; mean load ratio, and misses.

| Variant | First steps | Later steps |
|---|---|---|
| Before: the first step waits for the solver | 1.06; 0 of 14 | 1.07; 6 of 42 |
| No step waits | 1.37; 10 | 1.08; 5 |
| Also round robin among a busy host's links, 30% a turn | 1.27; 5 | 1.10; 11 |
| The same at 80% | 1.27; 5 | 1.34; 27 |
| For comparison, 50 Mbit/s with feedback at 6 ms a hop, and no hold or stretch | 1.01; 0 | 1.00; 2, up to 1.30 |

- **The wrong guess was that equal shares are unbiased,** since all priced links have equal loads at the optimum. But transit traffic, backups and sums of several terms differ among a host's
  links, and the prices had corrected for that. So this round robin applies only until the root's first prices arrive.
- Most later misses have uneven batches, whose sizes are new in each step. No earlier step can price them.

So the patch keeps the feedback within a long step, and one wait: that of a layer's first short step.

## Changes, and the gain of each

| Change | Measured on | Before | After |
|---|---|---|---|
| A step lasts *n* round trips, within 2 *T*: a factor times the mean link's ratio, over the margin between the bound and 1.2 | Hard, no compression, 6 ms a hop: finish; misses of 56 | 0.804 s; 4 | 0.655 s; 4 |
| | The same at 1.5 ms | 0.614 s; 1 | 0.582 s; 2 |
| | Compressed, 25 ms | 1.079 s; 2 | 0.860 s; 4 |
| A first step is sent up to 3 times as slowly while its solver runs | 12 first steps, a solver 3 times as slow, starts spread over 60 ms | 0.816 s; 2 | 0.929 s; 0 |
| The solver runs only for new demand | Hard, 6 ms a hop: the worst later step (an early version) | 1.57 | 1.38 |
| Prices are averaged while the demand keeps changing, with a weight of 1/3 | 5 seeds with uneven batches at 2 Gbit/s: later steps | 1.30; 17 of 25 | 1.24; 9 |
| Round robin among the source's own links, 10% a turn | `simulate`, 16 tokens, a link slows down: mean of the worst step of 16 seeds | 1.48 | 1.41 |
| Small batches follow prices on unlimited links | `plan --tokens 8`, no compression: first step; median of the later ones | | 1.49; 1.31 |

The rows at 6, 1.5 and 25 ms used a factor of 0.85 in the rule, and 1.5 for new demand. The final ones are 1 and 2.

**The hard seeds flatter the gain.** On the unused seeds 9400-9415, without compression and at 6 ms a hop, the finish went only from 0.967 to 0.952 s. The misses went from 0 to 1 of 64, with 1.31.
That run had `phase_rms` 1.5. The series with faults and other delays were not finished on unused seeds.

## Real processes

`bench` on a 32-core virtual machine, one run each, before the round robin among the source's links. Runs marked * lost 35-50% of their CPU time to the hypervisor. Times are in seconds.

| Case | Before: steps | Load ratios | After: steps | Load ratios |
|---|---|---|---|---|
| `random --seed 7201 --compression off` | 1.36, 1.30, 1.27, 1.26 | 1.08-1.12 | 1.28, 1.00, 1.05, 1.03 | 1.08-1.13 |
| Seed 7207 * | 1.18, 1.33, 1.29, 1.34 | 1.11-1.12 | 1.04, 0.92, 0.93, 0.75 | 1.10-1.13 |
| The same, and no wave wakes its receiver * | | | 1.24, 0.88, 0.93, 1.17 | 1.10-1.15 |
| Seed 7211 * | 1.45, 1.33, 1.30, 1.20 | 1.05-1.16 | 1.27, 1.20, 1.17, 1.08 | 1.04-1.11 |
| `balanced --link-rate 10Mbit`, over *T* | 1.11, 1.15 | | 1.12, 1.12 | |
| `reference`; after, with waves at most every 60 ms | 1.30, 1.08, 0.99, 1.03, 0.90 | 0.90-0.95 | 1.32, 1.27, 1.05, 0.95, 0.97 | 0.90-0.94 |

No gain was resolved on `reference`, `balanced` or the rebalanced placement, which the CPUs limit and which were no longer held. If every wave wakes its receivers, a round trip on idle CPUs falls from
200 to 120 ms, and no step gets shorter. On saturated CPUs the solver's thread needs 260-500 ms. On a host with a load average near 60, a cluster's first step of seed 7211 had 1.36, before the rule for first steps.

## A token's cost

Shares of `perf` samples in the planner, on a busy host with AVX-512:

| `reference` on | Distance tables | Trees | Packing and decoding of waves |
|---|---|---|---|
| 64 machines | 13% | 34% | 5% |
| 512 | 25% | 29% | 14% |
| 4,096, with 32 tokens | 28% | 11% | 22% |

On 512 real processes the tables had 1.9% of all samples of `balanced`, and the trees 1.2%. So a planner without tables could gain about 2% there, and none was built. These were only estimated:

- **A table for each expert and set of prices.** A source routes about 20 tokens on one set, which use over half as many experts as slots. The noise that selects a hot host's link must be in the table too.
- **A\* on hop counts** needs about 60 expansions a slot, as many cycles as a column of the vectorized table has on 4,096 machines. It needs a metric for graphs with faults, and gives the paths no lookahead.
- **A table for a ball around the source** helps only with many replicas on thousands of machines: 2.7 times at 16 replicas on 4,096.

## Other things that did not help

| Idea | Result |
|---|---|
| A solver that keeps the first 90% of the samples | The missing sources are the farthest ones. Short first steps had 1.19 against 1.08. |
| At most 256 batches of the solver, which shortens the wait on 64 machines to a third | Short first steps had 1.37 against 1.30. Only graphs with under 192 links route fewer tokens. |
| No prices until the solver has routed 20% or 50% of its tokens | The same misses, and up to 4% more time |
| Sending slowly while any solver runs, or from the start of the next step | The same misses, and 2% more time |

## Why it was not adopted

Each of six sets of constants failed at least one test of the load limits:

| Variant | Failing tests |
|---|---|
| No round robin among the source's links | Four of slowdowns in short steps, with 1.74 for a limit of 1.7 and 1.53 for 1.5 |
| With it | Seeds 102 and 104 of `test_random_scenario_is_within_the_limit`, with 1.203 |
| Also `phase_rms` 1.5; and a first step up to 8 times as slow | Three of slowdowns, with 1.72; and seed 102, with 1.205 |
| `phase_rms` 1.5, and turns of 25% in small batches | `test_slow_link_of_a_hot_machine_stays_drained_in_short_steps[,one_way]`, with 1.82 |
| The patch: `phase_rms` 1.3, and turns only in unpaced batches | The same; the run stopped there |

Further tuning would only have fitted those seeds, since the present router passes them partly by chance:

- A change of 1-4% in its noise or turn cost gives seed 102 a ratio of 1.190-1.211, which is above the limit in 3 of 5 runs.
- With `at=commit`, it exceeds the slowdown tests' limit of 1.7 on 2 of the seeds 1-16, with up to 1.98. The probable cause is that a link's rate is known only after its first frame,
  which in such a step holds the source's whole burst. A smaller first frame was not tried.

## The first step after a placement change

With the patch, in `simulate --rebalance-slots 512 --tokens 96`, it has a load ratio of 2.4, against 1.45 later, and takes 0.24 s against 0.18 s. The likely cause: the layer has dropped its prices, and the solver needs
0.1 s of a step of 0.18 s. Such a placement is not skewed, so nothing waits. One real run had busiest links of 0.77 and 0.98 s in two consecutive steps, against 0.5 s, probably for that reason.
The root could solve for the next placement while the experts load; that was not built.
