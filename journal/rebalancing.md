# Rebalancing while serving

## The problem

On `reference`, half of the machines host nothing, and the busiest link is a port of a hot expert's only host. One slot a machine halves it. But
`hulmesh place` started from random positions, so 1% of noise in the counts moved 310 of 320 slots. It took 5 s of CPU time for a layer, the cluster had no
statistics per layer, and loading weights stopped the steps.

Figures are from `experiments/rebalancing_study.cc` and `hulmesh plan --compression off`, seed 1, 512 slots on 8x8x8, unless marked. The planner was the one
before the dual prices. CPU times are from a loaded host.

## Where the statistics live

| Option | Cost | Verdict |
|---|---|---|
| Sources send samples to the root in every step | 16,384 tokens are 262 KB, about 2% of the root's links in a step of 0.4 s, on every cluster. A new root starts from nothing. | Not built |
| The hosts count | No sources, and no experts that are picked together | Not built |
| **Sources keep them, and the root asks** | Nothing while nobody asks. Counts merge up the tree; samples, 590 KB, travel only for a search. | Chosen |

Counts are added at the outcome and not at the submission. Otherwise the few sources that have already submitted the next step would outweigh all others, whose
counts a step of 150,000 tokens has just multiplied by 0.04.

## Few moves

The search starts from the hosts in use, and each replica that is not among them costs a share of the mean tree length. Moves in the first and in the second
search, and the busiest link after three:

| Cost of a move; sweeps | `reference`: moves | Link, s | `layer_cycle`: moves | Link, s | CPU s |
|---|---|---|---|---|---|
| 0.001%; 60 | 511, 506 | 0.548 | 511, 456 | 0.494 | 3.2 |
| 0.001%; 20 | 508, 463 | 0.544 | 505, 442 | 0.499 | 1.3 |
| 0.005%; 20 | 417, 111 | 0.545 | 460, 145 | 0.499 | 1.2 |
| 0.02%; 60 | 259, 2 | 0.542 | 267, 0 | 0.505 | 3.0 |
| 0.02%; 20 | 257, 1 | 0.537 | 264, 0 | 0.503 | 1.2 |
| 0.02%; 8 | 261, 1 | 0.536 | 266, 6 | 0.507 | 0.8 |
| A new search of 300 sweeps | | 0.557 | | 0.496 | |

256 of the moves fill empty slots. The optimum is flat: moving everything gains at most 2%, and on `reference` nothing. The default is 0.02% and 10 sweeps.

A quarter of the sample is hidden from the search and judges its result, with the same random trees before and after. Even with the lowest cost above, which moves
nearly everything again, the second proposal was predicted to gain at most 1% and was not installed. The prediction, a smooth maximum of the mean link and the
busiest port, gave 3.23 MB where the planner counted 3.36, and 2.99 for 3.14.

## Wrong guess: that the search is the rebalancer

In one run on real processes the first version's placement took effect in step 7, on a host whose CPUs were saturated. Its thread is one among more than 512
that want a CPU, so 0.6 CPU seconds took many seconds. Since positions hardly matter, a first stage now only adds replicas: the expert with the most
load per replica gets the free or least useful slot that is farthest from its other hosts.

| Predicted bytes a token on the busiest link | Default placement | Replica counts only, 0.02 CPU s | Then the search, 0.5 CPU s |
|---|---|---|---|
| `reference` | 43.9 | 21.7 | 21.6 |
| `layer_cycle` | 84.9 | 20.5 | 20.2 |

With it the first change was requested right after step 0, and a shift of the hot experts cost 24 moves. It also leaves the other experts with about two replicas each. The search had left many with one, so
that after a shift the prediction was 43.0 bytes, against 24.0 now. The search stays for traffic whose experts are picked together, and gives way when a new peak appears.

## Workers without a spare slot

A move loads before it drops. For a full worker the rebalancer first requests a placement without the redundant replica, and then one with the new expert. Two experts
that each have one host on a full machine cannot swap, and that part of a target is dropped.

## Recorded traffic: reorganize once

The table of moves above has only independent picks. On recorded traffic, the rebalancer moved 1,707 slots after its first changes and still ended far from what `hulmesh place`
finds. The figures from here on are with compression and dual prices. These are from the planner, for four layers of Inkling and 512 slots; the gain is the predicted one, over
replica counts alone.

| Search after the replica counts | Moves a layer | Gain | Links a token | Busiest link, s | CPU s a layer |
|---|---|---|---|---|---|
| Random positions, for comparison | | | 15.49 | 0.396 | |
| 10 sweeps at 0.02% a move, as before | 293 | 13.4% | 13.22 | 0.361 | 0.4 |
| Also 20 free sweeps from high noise | 482 | 16.4% | 12.87 | 0.354 | 1.1 |
| 50 of them | 505 | 19.9% | 12.54 | 0.344 | 2.1 |
| 50, at 0.001% or 0.003% a move | 500, 495 | 19.7%, 19.8% | 12.56, 12.50 | 0.342, 0.346 | 1.9, 1.6 |
| 50 from moderate noise | 500 | 20.3% | 12.46 | 0.341 | 1.8 |
| 150 from high noise | 505 | 21.1% | 12.37 | 0.338 | 4.1 |
| **40 from moderate noise** | 503 | 19.5% | 12.56 | 0.344 | 1.7 |

The CPU times are from a host with a load average above 100. Experts that are picked together gain only when many move at once, and a charge for each move stops the first
one. A small charge saves no moves, since the new layout has nothing to do with the old one. So a full search now runs both, and takes the better net gain: a change costs 1%, and moving all
slots another 2%. On `reference` neither pays; on `layer_cycle` the reorganization gains 5%.

## Staying converged

Repeated searches on steady recorded traffic predicted gains of 2.1%, 1.1% and 0.1% for about 480 moves. The hidden quarter of the sample does not protect against them: it comes from
the same requests as the rest, and a request stays on its machine for several steps.

| Option | Result |
|---|---|
| Hold a gain below 6% for three steps, and judge it again on the later tokens | Built, and removed. On 4x4x4 a later search was luckier than the first by a real 3%, and moved every slot of a steady cluster. |
| **A search that nothing has prompted needs 6%** | No move in 129 steps of recorded traffic, or in 99 of `reference`. It is also less code. |

A new peak, a machine that leaves or returns, and a worker that starts to limit the steps prompt one search at the lower threshold.

## Where the rest of the gap is

Links a token. The exact trees are the smallest that reach any replica of each expert (Dreyfus-Wagner, 1,000 tokens, `rebalancing_study --exact-trees`). The others are the planner's.

| 512 slots | Rebalancer: exact | Planner | Busiest link, s | EPLB: exact | Planner | Busiest link, s | Lower than EPLB's by |
|---|---|---|---|---|---|---|---|
| `reference` | 17.84 | 18.79 | 0.459 | 18.53 | 20.02 | 0.490 | 6% |
| `layer_cycle`, 4 layers | 15.69 | 16.86 | 0.423 | 16.50 | 17.97 | 0.442 | 4% |
| Inkling, 4 layers | 11.30 | 12.56 | 0.344 | 13.69 | 15.14 | 0.391 | 12% |

- **The placement** is near a plateau. 300 sweeps from random positions give 18.70, 16.78 and, on one layer of Inkling, 12.13 where 100 give 12.22.
- **The choice of replicas and paths** costs 5% to 11% over the exact trees, and the busiest link is another 8% to 17% above the mean link.
- **15% below EPLB is out of reach with independent picks.** EPLB already has the right replica counts, and any positions leave eight terminals spread over the torus. Even exact trees on
  both placements differ by 4% to 5%.

Two attempts to leave the plateau failed:

| Attempt | Result |
|---|---|
| Price an expert only on trees of tokens that really picked it, instead of by naive Bayes | Inkling: 12.44 links after 1.8 CPU s and 12.05 after 15; the shared trees give 12.45 after 0.9 and 12.13 after 6 |
| Allow two experts on a machine within the same budget (`--slots 513`) | The search empties 141 to 223 machines. Trees shrink by 0 to 3%, and the busiest link grows by 9% to 13%. |

The second was also a fault, for any budget that is no multiple of the machine count. A move into an empty slot may no longer make the machines' counts more uneven.

## Computing time

While a worker limits the steps, the objective has a second 8-norm: each machine's rows times its time per row, in the unit of the link load. All machines get the median time, since a cold
one's is mostly the fixed cost of a call. Only a machine that limits the steps at twice the median gets its own. The rebalancer reads the times that replicas already flood, so a slow
worker whose experts have no other replica is named but keeps them.

## Lost replicas

A repair used to wait for a refusal, so a lost replica of `--min-replicas` would never have been replaced. Repairing as soon as a machine leaves is wrong too: at the end of a job, or during
`hulmesh down`, workers leave one by one, and the experts would pile up on the last. The rebalancer compares the serving machines at each committed step.

## Prices after a move

The router kept a layer's prices through any change. On real processes, the first step of a layer after a large change had a busiest link of 0.61 to 1.06 s, where later steps had 0.45 s. With the prices
dropped when more than a quarter of the experts have other hosts, it has 0.54 to 0.63 s. Smaller changes keep them. That run also has other changes of the router.

## Real processes

512 processes on 32 otherwise idle cores, 50 Mbit/s, one run each, every token verified: `hulmesh bench --optimize 0 --retain-steps 8 --rebalance-slots 512` with the flags below, on commit 3979af2 with a
guard for the router's first wave. "Client" adds `--expert-mode client --expert-load-time 1s`. The CPU time is a mean over all steps, and includes the searches.

| Flags | Steps judged | Mean step, s | Busiest link, s | Links a token | CPU s a step | Moves |
|---|---|---|---|---|---|---|
| `--steps 110` | From 10 | 0.776 | 0.545 | 18.7 | 23.1 | 256 in step 1, then none |
| The same for 24 steps, client, with the root killed in step 18 | From 10 | 0.951 | 0.613 | 19.0 | 26.2 | 256 in step 2; 1 in step 20 |
| `--workload layer_cycle --steps 232` | Fourth pass | 0.776 | 0.532 | 16.7 | 25.8 | 761 a layer, the last in step 132 |
| `--workload shifting --shift-period 20 --steps 44` | All | 0.774 | 0.569 | 19.1 | 22.0 | 256, then 24 one step after each shift |
| The same, client | All | 1.000 | 0.679 | 19.2 | 26.2 | 256, then 24 two steps after each shift |
| The same without a rebalancer, built-in | All | 0.893 | 0.764 | 25.1 | 25.1 | |
| Inkling, six passes | From 12 | 0.661 | 0.448 | 12.4 | 21.1 | 888 a layer, the last in step 8 |
| The same, client | From 12 | 0.858 | 0.482 | 12.3 | 24.5 | 884 a layer, the last in step 12 |

- The CPUs limit all of these steps: 21 to 26 CPU seconds on 32 cores are 0.66 to 0.82 s. The busiest links are also 19% to 30% above the planner's.
- The killed root was an expert's only host. Steps 18 to 20 had refusals, which includes the election and the load of 1 s.
- A shift slows nothing: its steps took 0.77 and 0.91 s, against 1.04 and 0.99 s without a rebalancer. But step 38, in which nothing moved, took 1.87 s against 0.87 s, and a step of the client run 2.29 s.
  Their cause was not found.

## Few extra slots, shifts and loading times

`bench --workload shifting --shift-period 8 --steps 22 --expert-mode client` on 512 processes and 32 idle cores, one run each. The rebalancer had 288 slots and 1 s for each load. The run without it had the router's earlier holds.

| | Mean step, s | The two steps after each shift, s | From the fifth step after one, s | Busiest link then, s |
|---|---|---|---|---|
| No rebalancer | 1.20 | 1.15-1.31 | 1.06-1.21 | 0.77-0.82 |
| 12.5% extra slots | 1.23 | 1.35-1.53 | 1.03-1.14 | 0.59-0.66 |

So it neither lowers the mean nor keeps the p99 here. The CPUs limit these steps, so the shorter link time gains little. A shift takes three steps to follow, and its busiest link then needs 1.09 s against 0.90-0.99 s.
The wrong guess was that the searched positions suit new hot experts badly: with timely prices, the planner gives 0.74 s on both placements. Stale prices are the likelier cause.
At 7 ms a hop, the step of a shift needs 0.95 s even without a rebalancer, where a layer's first step needs 0.76 s. So sources and the solver should fall back on the prior for hosts that have become hot; the next section does that.

## Prices after a shift

The planner now runs the rebalancer too: `routing_study shifting --compress --hop-ms 9 --rebalance-slots 288`, in which a change takes one step to load. It showed two causes.

1. The step of a shift used the prices of the old hot hosts, with or without a rebalancer.
2. Replicated steps have load ratios of 1.8, which the root remembered as misses. So it held and stretched the first skewed steps after each shift, to 1.10 and 1.37 s.

| Time of a shift's step and of the next, s: the larger of sending time and link time | No rebalancer | 288 slots |
|---|---|---|
| Before | 1.04, 0.79 | 1.10, 1.37 |
| Sources raise the stored prices to their own prior | 0.89, 0.79 | 1.10, 1.37 |
| The root multiplies its prices by the change of the prior | 0.93, 0.76 | 1.05, 1.37 |
| The root forgets the load ratios that no router could reach | | 1.09, 1.48; a load ratio of 1.21 |
| All three | 0.82, 0.74 without the third | 0.89, 0.82 |
| **Sources and root treat the layer as new if its busiest host has no price** | 0.81, 0.77 | 0.80, 0.76 |
| The root does so after each change of the placement too | | The step after the change takes 0.76 against 0.69 |

Only the busiest host is tested, since a host that is hot but no bottleneck rightly has no price. A source whose previous batch showed such a host too keeps the layer's prices: its demand is its own.
That was not enough. On 4x4x4 at 1 Gbit/s, correct prices are near the threshold, and the sources' errors put 7% more on the busiest link of `reference` and 13% on that of `regional`.
A source therefore also requires that the host was not busy in its previous batch. Both then have exactly their earlier loads.
The root had the same fault, which a placement test found: a change of any machine's share let it discard the prices. With replicas on 4x4x4, the planner's busiest link was then up to 10% higher in later steps.
It now requires that the busiest machine's own share has grown. The load ratios of `reference`, `balanced` and `shifting` on 8x8x8 did not change.

**A wrong conclusion from the planner.** It found no gain in also starting such a step at the slow pace of a layer's first, so the first version did not. On 512 saturated processes, most tokens then left on the prior:
three of six shifts had busiest links of 0.97 to 1.17 s, and one had a load ratio of 1.35. With the slow start, and a test of the mean price of the host's links instead of the highest, that step had 0.81 s and 0.95.

Real processes, with the command of the previous section:

| | Mean step, s: without; with 288 slots | Slowest step after the first, s | The first step, s |
|---|---|---|---|
| 25 Mbit/s, which the links limit; two pairs on a loaded host | 1.70, 1.71; 1.49, 1.51 | 1.75, 1.78; 1.76, 1.75 | 1.79-1.83; 1.78-1.80 |
| 50 Mbit/s on 32 quiet cores, three pairs, before the slow start | 1.24, 1.10, 1.17; 1.21, 1.16, 1.11 | 1.44, 1.29, 1.67; 1.72, 1.64, 1.42 | 1.53-1.78; 1.55-1.73 |
| 50 Mbit/s on a loaded host, two pairs | 1.04, 1.03; 1.06, 1.11 | 1.53, 1.13; 1.56, 1.92 | 1.18-1.28; 1.58-1.76 |

**What stands in the way.** A shift's step has one host for each hot expert with any number of slots, so the slowest steps can only be equal. On the quiet host at 50 Mbit/s, a step needs 29 to 33 CPU seconds on 32 cores either way.
A step just after a change of the placement can still be held and stretched for a load ratio that it cannot reach: at 10 Mbit/s with 512 slots, two steps took 4.1 and 4.4 s, between 3.9 s before and 2.6 s after.

## Searches that see a mixture

The searches just after a shift use statistics that still hold the old hot expert, and later ones need a gain of 6%. So the old expert could keep replicas that the new one
needed. On 27 real processes with 24 slots, the new hot expert had its fifth replica within 8 steps in 22 of 36 runs. The next search after a shift now counts as prompted, and gave it
one in 12 of the other 14. Traffic that never shifts is not affected. The rebalancer's published figures predate this change.
