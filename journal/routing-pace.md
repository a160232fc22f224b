# One pace rule in place of the holds

This entry continues [routing-replicas.md](routing-replicas.md). *T* is the time of the busiest link. Figures are from the planner (`experiments/routing_study.cc`) unless marked.
*Finish* is the time at which its fluid queues are empty, which a temporary counter gave. [The router's README](../src/routing/README.md#pace) states the rule.

## Problem

To keep the load promise, the root held steps for its solver and stretched them, by ten thresholds and five flags. The slowest step of both headline cases was the first.
A trace of the root's waves on real processes showed where its time went:

| Case | Finding |
|---|---|
| `reference`, steps 0 and 1 | The first prices left after 291 and 205 ms. The 12% of the tokens that preceded them keep the hot links busy for 90 ms. |
| The same without the hold | 1.03 s against 1.27 s, with a load ratio of 0.94 against 0.92. The hold bought nothing. |
| A ring of 8 at 10 Gbit/s, step 0 | Held for 54 ms, although the solver then found a bound of 1.28. |
| Its later steps | The solver routed 12,288 tokens for 16 links in each, which took 43 ms of each of the root's data threads. `static_tree` took 0.15 s against 0.22 s. |

## Changes, and the gain of each

| Change | Measured on | Before | After |
|---|---|---|---|
| The rule replaces the holds and stretches of paced steps. The solver runs only if needed, and routes at most 64 tokens a link. | 18 tuning seeds of `random`, 1.5 ms a hop: finish of first steps; of later ones | 0.410 s; 0.369 s | 0.368 s; 0.349 s |
| | The same at 7 ms | 0.668 s; 0.587 s | 0.554 s; 0.501 s |
| A port's ratio is that of the busier phase (0.88 with compression), not that of results (0.70) | The same, mean load ratio of first steps | 1.134 | 1.087 |
| At least 2 round trips, not 1 | The same without compression, later steps | 1.275 | 1.248 |
| A slower pace adds no waves, underloaded links are corrected half as much as overloaded ones, and `phase_rms` is 1.6 | First step of seed 102, mean of four latencies | 1.197 | 1.183 |
| A first step starts more slowly if its mean link is nearly the busiest, and the solver's prices leave at once | Seed 22003, with uneven batches and *T* equal to a round trip: misses of 18 (2 with the holds) | 8 | 4 |
| A step whose feedback will be too short waits for the solver | The 12 hardest of 36 seeds at 25 ms a hop: later misses of 24 (7 with the holds) | 14 | 9 |
| Each token of a short priced batch has its own distance table | `plan --tokens 8`, six unused seeds: misses of 48; without compression | 6; 46 | 0; 38 |
| | `simulate`, 16 tokens, one slow direction: worst step, mean of 12 seeds | 1.46 | 1.38 |
| A step near the limit gives its layer 6 round trips, and a cheap solver always runs | Unused seeds | | No change in the planner |
| While sources wait for the solver, no waves fill the window ahead of its prices | 25 ms a hop: steps above 1.2 of 108; mean load ratio of first steps | 37; 1.186 | 34; 1.122 |

The last row but one restores a reaction that the holds had. An independent check on an overloaded host had counted 10 steps of 100 above 1.2 without it, against 5 with the holds. With two data threads, it had counted 8 of 40 against 2 of 40; the final code had 2 of 60, in later runs at a load average near 200.

The tokens of a block share their noise, so those for one hot host all take the same link. With 40% of the tokens for that host, the variance of its links' loads doubles. That, and
[the detours' shares](bugs/NW220-detours-share-a-short-queue-unevenly.md), made the tests of slow links pass or fail by chance.

## The load promise, on unused seeds

Seeds 24000-24035 of `random`, 3 steps each. The table counts all steps above 1.2, achievable or not. Cells are with the holds, and with the rule.

| Hop; rows | Above 1.2, of 108 | Finish of first steps, s | Of later ones, s |
|---|---|---|---|
| 1.5 ms, compressed (before the last change) | 17; 18 | 0.728; 0.695 | 0.676; 0.675 |
| 7 ms, compressed | 20; 19 | 0.919; 0.829 | 0.824; 0.772 |
| 7 ms, uncompressed | 28; 28 | 1.094; 1.137 | 1.064; 1.111 |
| 6 ms, compressed, a random fault (before the last two) | 17; 17 | 0.873; 0.803 | 0.806; 0.759 |
| 25 ms, compressed | 31; 34 | 1.471; 1.321 | 1.273; 1.257 |

Uncompressed rows leave a margin of 15% at best, so those steps got 4% slower. The row at 25 ms, where a round trip takes up to 0.7 s, led to the last change, so its seeds are not unused.

## Real processes

`bench` on 32 idle cores, alternating three times, before the last two changes. The first run with the holds lost 119 CPU seconds to the hypervisor, and the first with the rule 6. Times are in seconds.

| Case | With the holds | With the rule |
|---|---|---|
| `reference`, step 0 | 1.56, 1.23, 1.18 | 1.51, 1.15, 1.17 |
| Step 1 | 1.48, 1.08, 1.05 | 1.31, 0.95, 0.90 |
| Steps 3 and 4 | 1.10-1.21, 0.89-0.90, 0.88-0.89 | 0.93, 0.89-0.90, 0.89-0.90 |
| `--compression off`, steps 0 to 2, in the first run | 1.77, 1.42, 1.38 | 1.37, 1.21, 1.18 |
| The ring, step 0 of six runs | 0.56, 0.33, 0.30, 0.30, 0.32, 0.34 | 0.29, 0.31, 0.28, 0.25, 0.28, 0.26 |
| Its steps 4 and 5 | 0.19-0.24 | 0.17-0.20 |
| `balanced`, steps 1 to 3 | 0.65-1.12 | 0.67-0.77 |
| The same at 10 Mbit/s, over *T* | 1.09, 1.13 | 1.12, 1.12 |
| `--rebalance-slots 512`, steps 7 to 9 | 0.81-0.87, 0.74-0.76 | 0.78-0.84, 0.72-0.74 |
| Six hard seeds of `random`, mean of 18 steps; steps above 1.2 | 0.67; 2 | 0.58; 2, and one at 1.20 |

One first step of the ring had *T* = 0.153 s where 0.11 s is normal. The planner did not repeat that.

**What stands in the way.** On a host with faster cores the first step of `reference` went from 1.28 to 0.99 s, with later ones at 0.92-0.95 s. On this one it is still 0.27 s slower than the later ones.
Its *T* is only 0.03-0.09 s longer. The rest is not routing: machines start after 0.08-0.14 s, when their job is registered, and the first step also takes 0.15-0.25 s longer at 1 Gbit/s, where *T* is 0.04 s.

A layer's first short step still waits about 50 ms for the solver. Without that wait, its load ratio was 1.37 against 1.06.

## Things that did not help

| Idea | Result |
|---|---|
| A pace that falls towards the end of a slowed step, against the noise of its last tokens | Load ratio 1.183 against 1.186, and 3% less time. But first steps at 7 ms a hop got worse, and without the limit on waves seed 102 had 1.22. |
| A lower gain for expensive links, whose elasticity is 15 and not 10 | 1.181 against 1.186 in later steps, but 1.104 against 1.081 in first steps at 7 ms a hop |
| Correcting large backlogs more than in proportion | 1.193-1.201 against 1.195 |
| Twice the solver's tokens; 8 candidate trees | 0.008 lower each, for 17% more time and for more CPU time |
| A strong round robin among a hot host's links until the first prices | 1.134 against 1.136, once first steps start slowly |
| A limit on a link's first frame after idle, so that a slowdown shows earlier | Not built. That frame explains the 3 worst of 24 seeds, with up to 2.5, but not those of the tests. It would add a write to each burst, for at most 4 ms in one step. |

The wrong guess was that noise in the last tokens keeps the router above the optimizer. In seed 102, the busiest links were those of the spanning tree: the waves of a stretched step added 7-15% to their dispatch phase.

## The first step after a placement change

It has a load ratio of 2.2 in `simulate --rebalance-slots 512 --tokens 96`, against 1.46 later. The guess was that its layer has no prices. But on 6x6x6 its busiest links were two into the root, in the dispatch phase.
The rebalancer collects 0.5 MB of sampled tokens for its full search in just that step. Spreading those over 1.7 s would delay each search at 50 Mbit/s, and they take 0.4 ms at 10 Gbit/s, so that was left.

## An earlier attempt

Commit ca960652 has `experiments/routing_pace.patch`, with this rule, a thread for the solver and round robins. As one change, it failed the tests that the holds passed by chance. These results remain:

- Prices from between steps are not enough. Without any wait or feedback, 10 of 14 hard first steps missed, and later steps with uneven batches missed too.
- Equal shares of a hot host's links are biased, since transit traffic and backups differ among them. A round robin of 80% a turn gave later steps 1.34 against 1.08.
- On saturated CPUs the solver's own thread needed 260-500 ms, about as long as it takes in the event loop.
- A solver that keeps the first 90% of the samples gave short first steps 1.19 against 1.08. With at most 256 batches they had 1.37 against 1.30.
- Distance tables had 1.9% of the CPU samples of `balanced` on 512 processes, and trees 1.2%, so no planner without tables was built.
  In the planner, tables have 13%, 25% and 28% of the samples on 64, 512 and 4,096 machines.
